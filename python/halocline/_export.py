"""Exports, by the same code as `halocline export`."""

import os

from ._select import Key
from ._session import Json, Session
from .errors import Conflict, Invalid


def export_here(
    session: Session,
    array: Json,
    key: Key,
    path: str | os.PathLike[str],
    form: str,
    overwrite: bool,
) -> None:
    """Writes a selection to a path on this machine."""
    ranges = {
        dim: at if isinstance(at, int) else {"start": at.start, "stop": at.stop}
        for (dim, at), length in zip(key.items(), array["shape"], strict=True)
        if at != range(length)
    }
    steps = [{"op": "isel", "ranges": ranges}] if ranges else []
    try:
        session.export(array, steps, os.path.expanduser(path), form, bool(overwrite))
    except Conflict as refusal:
        raise Conflict(str(refusal).replace("--overwrite", "overwrite=True")) from None


def export_by_nodes(session: Session, array: Json, url: str) -> None:
    """Has the nodes write a whole version to a URL."""
    if not (isinstance(url, str) and "://" in url):
        raise Invalid(f"give a file:// or s3:// URL, not {url!r}; `to_zarr` writes on this machine")
    session.export(array, [], url, "zarr", overwrite=False)
