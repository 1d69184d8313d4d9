"""Stored arrays."""

import math
from functools import cached_property
from typing import Any
from urllib.parse import urlsplit

from ._export import export_by_nodes
from ._frozen import frozen
from ._graph import Step
from ._session import Json, Session, request_id, route
from ._space import Ttl, ttl_text
from ._strict import INSTEAD
from .plan import Plan


class Array(Plan):
    """One version of an array. It never changes, even when its name is written again.

    >>> sst = client["sst"]
    >>> same = client[f"{sst.name}@{sst.version}"]
    """

    def __init__(self, session: Session, stored: Json, is_numbered: bool = False) -> None:
        super().__init__(session, Step.open(stored, is_numbered))

    @property
    def name(self) -> str:
        """The array's name."""
        return str(self._source["name"])

    @property
    def version(self) -> int:
        """Counted from 1 for each name, and never reused."""
        return int(self._source["version"])

    @property
    def made_by(self) -> dict[str, Any]:
        """How it was made: its `kind`, and for a job's output the source, version and steps."""
        return frozen(self._source["made_by"])

    @property
    def protection(self) -> str:
        """How it survives the loss of nodes: `"parity"` if any of it has that, or `"copies"`."""
        return str(self._source["protection"])

    @property
    def disk_bytes(self) -> int:
        """What its copies and parity take on all disks together, without rims."""
        return int(self._described()["disk_bytes"])

    @cached_property
    def attrs(self) -> dict[str, Any]:
        """Its attributes. To change them, use `assign_attrs`."""
        return frozen(self._described()["attrs"], INSTEAD["attrs"])

    @property
    def key(self) -> dict[str, tuple[str, ...]]:
        """The coordinates in which no two steps may all agree, for each dimension with a key."""
        keys = self._described().get("keys", {})
        return {dim: tuple(key["labels"]) for dim, key in keys.items()}

    def _described(self) -> Json:
        """Its record, with what lists and jobs leave out."""
        if "attrs" in self._source:
            return self._source
        return dict(self._session.call("GET", route("arrays", self.name, version=self.version)))

    def zarr_url(self, expires_in: Ttl | None = None, *, https: bool = False) -> str:
        """A read-only URL of this version for any Zarr client. Whoever has it can read it.

        It lasts for `expires_in`, which is seconds, a period or text such as `"7d"`: a day unless
        given, and at most 30 days. A local cluster gives a plain `http` URL, which also ends when
        its node stops. With `https` it lasts, and its reader must trust `Client.ca_pem`.
        """
        query = {"version": self.version, "expires_in": ttl_text(expires_in)}
        target = route("arrays", self.name, "url", request_id=request_id(), **query)
        made, node = self._session.call("POST", target, {}), urlsplit(self._session.url)
        if https or node.scheme == "https":
            return f"https://{node.netloc}{made['path']}"
        return str(made["plain_url"] or made["url"])

    def export(self, url: str) -> None:
        """Has the nodes write a Zarr v3 store at a `file://` or `s3://` URL, in parallel.

        Nothing there is replaced. If it is interrupted, the same call finishes it.
        """
        export_by_nodes(self._session, self._source, url)

    def verify(self) -> dict[str, int]:
        """Re-reads and checks every copy, and queues what is damaged for repair."""
        target = route("arrays", self.name, "verify", version=self.version)
        return dict(self._session.call("POST", target, seconds=math.inf))

    def __repr__(self) -> str:
        sizes = ", ".join(f"{dim}: {length}" for dim, length in self.sizes.items())
        grid = f"chunks={self.chunks}"
        if any(self.grid_origin):
            grid += f" grid_origin={self.grid_origin}"
        return f"<halocline.Array {self.name}@{self.version} ({sizes}) {self.dtype} {grid}>"
