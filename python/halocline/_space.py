"""A client's calls about space, owners and times to live."""

from datetime import timedelta
from typing import Any

import numpy as np

from ._session import Json, Session, request_id, route
from ._strict import Strict

#: Text such as `"7d"` or `"never"`, a period, or a number of seconds.
Ttl = str | timedelta | float


def ttl_text(ttl: Ttl | None) -> str | None:
    """The form in which the cluster takes a ttl, and checks it."""
    if isinstance(ttl, np.timedelta64):
        ttl = float(ttl / np.timedelta64(1, "s"))
    if isinstance(ttl, timedelta):
        ttl = ttl.total_seconds()
    return ttl if ttl is None or isinstance(ttl, str) else f"{ttl:.3f}s"


def trusting(period: Ttl | None) -> dict[str, Any]:
    """A request's `trust_checks_within`, if it is given."""
    return {} if period is None else {"trust_checks_within": ttl_text(period)}


class Space(Strict):
    """The part of a client that docs/space.md describes. Sizes are of one copy, compressed."""

    _session: Session

    def usage(self) -> dict[str, Any]:
        """The disks' `free_bytes`, the `room_bytes` for a job, the `policy`, and the `users`."""
        return dict(self._session.call("GET", route("usage")))

    def usage_by_array(self, user: str | None = None) -> list[dict[str, Any]]:
        """Each name's `owner`, `bytes` and `expires_in_seconds`: all, or one user's."""
        return list(self._session.pages("usage", "arrays", user=user))

    def set_ttl(self, name: str, ttl: Ttl) -> None:
        """Has an array removed this long from now, or `"never"`."""
        self._change(route("arrays", name, "ttl"), ttl=ttl_text(ttl))

    def prune(
        self,
        name: str | None = None,
        *,
        keep: int,
        dry_run: bool = False,
        user: str | None = None,
        everyone: bool = False,
    ) -> dict[str, Any]:
        """Drops all but the `keep` newest versions of `name`, or else of each of your arrays.

        A current version always stays. An administrator may prune the arrays of a `user`, or of
        `everyone`. Returns the `versions` and `bytes` that went, or with `dry_run` would go.
        """
        scope = {"name": name, "user": user, "all": everyone}
        return self._change(route("prune"), keep=keep, dry_run=dry_run, **scope)

    def set_owner(self, name: str, user: str) -> None:
        """Gives an array to `user`. It needs an administrator's token."""
        self._change(route("arrays", name, "owner"), user=user)

    def set_quota(self, user: str, quota: int | str) -> None:
        """Bytes, text such as `"500GiB"`, `"none"` or `"default"`. For administrators."""
        self._change(route("quotas"), user=user, quota=str(quota))

    def set_policy(
        self,
        *,
        default_ttl: Ttl | None = None,
        max_ttl: Ttl | None = None,
        default_quota: int | str | None = None,
    ) -> None:
        """Changes what is given. `"never"` and `"none"` lift a rule. For administrators."""
        ttls = {"default_ttl": ttl_text(default_ttl), "max_ttl": ttl_text(max_ttl)}
        quota = None if default_quota is None else str(default_quota)
        self._change(route("policy"), default_quota=quota, **ttls)

    def _change(self, target: str, **request: object) -> Json:
        return dict(self._session.call("POST", target, {"request_id": request_id(), **request}))
