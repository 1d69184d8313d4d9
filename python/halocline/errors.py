"""The errors that the client raises. Each kind tells the caller what to do next."""

import itertools
from collections.abc import Sequence
from functools import cached_property


class HaloclineError(Exception):
    """The base of every error in this package."""


class Invalid(HaloclineError, ValueError):
    """The request is wrong. Fix it."""


class Unsupported(Invalid):
    """A function cannot run on the cluster as it is written. The message names the line."""


class NotFound(HaloclineError, KeyError):
    """There is no such array, version or job."""

    # KeyError would put the message in quotes.
    __str__ = Exception.__str__


class Gone(HaloclineError):
    """The version has expired or been purged."""


class Unauthenticated(HaloclineError):
    """The token is missing, unknown, revoked, or for another cluster."""


class Denied(HaloclineError):
    """This is for the owner or an administrator to do, or the policy forbids it."""


class Conflict(HaloclineError):
    """Someone else got there first."""


class Unavailable(HaloclineError):
    """No node could serve the request. It may work later."""


class Full(HaloclineError):
    """A disk is full, or the job would not fit on the disks or in a quota."""


class Corrupt(HaloclineError):
    """Stored bytes failed their checksum."""


class Internal(HaloclineError):
    """Halocline has a bug. Nothing is wrong with the request. Please report it."""


BY_KIND: dict[str, type[HaloclineError]] = {
    "invalid": Invalid,
    "not_found": NotFound,
    "gone": Gone,
    "unauthenticated": Unauthenticated,
    "denied": Denied,
    "conflict": Conflict,
    "unavailable": Unavailable,
    "full": Full,
    "corrupt": Corrupt,
    "internal": Internal,
}


class JobTimeout(HaloclineError, TimeoutError):
    """The wait is over, but the job is still running and may yet commit."""


class JobFailed(HaloclineError):
    """The job can no longer commit. Its output's name is as it was.

    Attributes:
        job_id: Pass it to `Client.resubmit` to compute only what is missing.
        unfinished_ranges: The unfinished chunks as boxes: one range of chunk indices a dimension.
    """

    def __init__(
        self, message: str, job_id: int, unfinished_ranges: Sequence[tuple[range, ...]] = ()
    ) -> None:
        super().__init__(message, job_id, unfinished_ranges)
        self.job_id = job_id
        self.unfinished_ranges = list(unfinished_ranges)

    def __str__(self) -> str:
        return str(self.args[0])

    @cached_property
    def unfinished_chunks(self) -> list[tuple[int, ...]]:
        """Each unfinished chunk's indices, counted from the output's first chunk, in order."""
        boxes = self.unfinished_ranges
        return sorted({chunk for box in boxes for chunk in itertools.product(*box)})


class JobCancelled(JobFailed):
    """A user stopped the job."""
