"""Jobs: watching them, waiting for them and stopping them."""

import math
import threading
import time
import warnings
from collections.abc import Callable
from contextlib import suppress
from typing import Any, Literal

from ._append import until_unmoved
from ._html import notice
from ._progress import TICK_SECONDS, is_watched, progress_line, words
from ._session import Json, Session, request_id, route
from ._strict import ReadOnly
from .array import Array
from .errors import HaloclineError, JobCancelled, JobFailed, JobTimeout, Unavailable

POLL_SECONDS = 20.0

State = Literal["running", "committed", "failed", "cancelled"]


class Job(ReadOnly):
    """A job that the cluster has recorded. It goes on if this process ends.

    >>> job = sst.cummax("time").submit("record")
    >>> record = client.job(job.id).result(timeout=600)
    """

    def __init__(
        self, session: Session, record: Json, again: Callable[[str], Json] | None = None
    ) -> None:
        """`again` starts the same write under a request id, if another writer gets in first."""
        self._session = session
        self._again = again
        self._record = record
        #: Held while it starts again, so that nobody is told "failed" meanwhile.
        self._restarting = threading.Lock()

    @property
    def id(self) -> int:
        """Finds the job again, with `Client.job`."""
        return int(self._record["id"])

    @property
    def output(self) -> str:
        """The name that it commits to."""
        return str(self._record["output"])

    @property
    def is_draft(self) -> bool:
        """Whether it has committed only a draft, which no write of its dataset has published."""
        return bool(self._session.call("GET", route("jobs", self.id)).get("draft"))

    @property
    def state(self) -> State:
        """How it stands now. A job leaves "running" once, and never changes again."""
        with self._restarting:
            state: State = self._refresh()["state"]
            if state == "failed":
                self._again = None  # The user may act on that, so it must stay true.
        return state

    @property
    def progress(self) -> dict[str, int]:
        """`bricks_done` of `bricks_total`, `stage` of `stages`, and `place` in the queue or 0."""
        return dict(self._refresh()["progress"])

    @property
    def stats(self) -> dict[str, Any]:
        """Once it has ended: counts such as `chunks_reused`, and `seconds` by phase."""
        return dict(self._refresh()["stats"])

    @property
    def protection(self) -> str | None:
        """Once it has committed: whether its output got copies or parity, and why, in words."""
        protection: str | None = self._refresh()["protection"]
        return protection

    def result(self, timeout: float | None = None) -> Array:
        """Waits for the version that the job commits.

        An imported append or region that another writer has got ahead of is started again, as a new
        job, which this object then stands for. That ends once `state` has said "failed".

        Raises:
            JobFailed: It can no longer commit.
            JobTimeout: It is still running after `timeout` seconds.
        """
        deadline = math.inf if timeout is None else time.monotonic() + timeout
        lost: Json | None = None
        poll = TICK_SECONDS if is_watched() else POLL_SECONDS

        def attempt() -> Json:
            nonlocal lost
            with self._restarting:
                if lost and (again := self._again):
                    # Everyone who waits for the job that lost must meet in one new job.
                    self._record = again(f"after job {lost['id']} of {lost['submitted_ms']}")
            while True:
                # Another waiter may move `self._record` on to a new job at any moment.
                lost = self._refresh(min(max(deadline - time.monotonic(), 0), poll))
                if lost["state"] != "running":
                    return lost
                if time.monotonic() >= deadline:
                    raise JobTimeout(f"job {self.id} is still running after {timeout} s")
                show(lost)

        with progress_line() as show:
            record = until_unmoved(attempt) if self._again else attempt()
        if record["state"] == "committed":
            _report_masked(record)
            _report_absent(record)
            return _announced(Array(self._session, record["result"]))
        if record["state"] == "cancelled":
            raise JobCancelled(f"job {self.id} was cancelled", self.id)
        boxes = [tuple(range(*axis) for axis in box) for box in record["unfinished"]]
        raise JobFailed(f"job {self.id} failed: {record['error']['message']}", self.id, boxes)

    def cancel(self) -> bool:
        """Stops the job. Returns False if it had already committed or failed."""
        with self._restarting:
            self._again = None
        self._record = self._session.call("POST", route("jobs", self.id, "cancel"))
        return self.state == "cancelled"

    def resubmit(self) -> "Job":
        """Runs the same request on the same source version as a new job, reusing finished work."""
        target = route("jobs", self.id, "resubmit")
        return Job(self._session, self._session.call("POST", target, {"request_id": request_id()}))

    def __reduce__(self) -> tuple[Any, ...]:
        return Job, (self._session, self._record, self._again)

    def __repr__(self) -> str:
        return f"<halocline.Job {self.id} to {self.output}, last seen {self._record['state']}>"

    def _repr_html_(self) -> str:
        state = str(self.state)
        state = words(self._record["progress"]) if state == "running" else state
        return notice(f"Job {self.id} to {self.output}", state)

    def _discard(self) -> None:
        """Stops the job, or purges what it has committed."""
        if self._record["state"] == "running":
            self.cancel()
        if self._record["state"] == "committed":
            target = route("arrays", self.output, request_id=request_id(), purge="true")
            self._session.call("DELETE", target)

    def _refresh(self, wait: float = 0) -> Json:
        record = self._record
        if record["state"] == "running":
            try:
                record = self._record = self._session.call("GET", route("jobs", self.id, wait=wait))
            except Unavailable as cause:
                advice = f"Job {self.id} may still commit; see client.job({self.id})"
                raise Unavailable(f"{cause}. {advice}") from None
        return record


def _report_masked(record: Json) -> None:
    """Warns of what a valid range has done to an import, since a range can be stale."""
    stats, remedy = record["stats"], "if they are real values, import again with valid_range=False"
    if masked := stats.get("cells_masked"):
        cells = f"{masked:,} cell{'s' * (masked > 1)}"
        message = f"masked {cells} outside the valid range or equal to a default fill; {remedy}"
        warnings.warn(message, stacklevel=3)
    if record["request"].get("has_valid_range") and stats.get("chunks_reused"):
        warnings.warn(
            "the reused chunks were not read again, so any of their cells that the valid range "
            f"masked are not counted; {remedy}",
            stacklevel=3,
        )


def _report_absent(record: Json) -> None:
    """Says how many chunks an import's files do not store, since those may have been lost."""
    if absent := record["request"].get("absent_chunks"):
        chunks = f"{absent:,} chunk{'s' * (absent > 1)}"
        message = f"found {chunks} that the files do not store; those cells hold the fill value"
        warnings.warn(message, stacklevel=3)


def _announced(array: Array) -> Array:
    """Warns of what an import has left out."""
    attrs: Json = {}
    # The job has committed, so a failure to look at its attributes must not say otherwise.
    with suppress(HaloclineError):
        attrs = dict(array.attrs) if array.made_by["kind"] == "import" else {}
    if names := attrs.get("coordinates_incomplete"):
        message = f"the coordinates {names} are left out, since only some files have them"
        warnings.warn(message, stacklevel=3)
    if names := attrs.get("coordinates_left_out"):
        warnings.warn(
            f"the coordinates {names} are too large to keep with the array; "
            "import each as an array of its own, with variable=",
            stacklevel=3,
        )
    return array
