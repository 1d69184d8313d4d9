"""Exports, by the same code as `halocline export`."""

from __future__ import annotations

import os
from collections.abc import Mapping
from typing import TYPE_CHECKING

from ._session import Json, Session
from .errors import Conflict, Invalid

if TYPE_CHECKING:
    from .plan import Plan


def export_here(
    session: Session,
    selections: Mapping[str, Plan],
    dataset: Json | None,
    path: str | os.PathLike[str],
    form: str,
    overwrite: bool,
) -> None:
    """Writes one selection to a path on this machine, or those of a dataset with its own labels."""
    variables = [(name, it._source, _steps(it)) for name, it in selections.items()]
    if (
        "://" in str(path)
        and any(name != array["name"] for name, array, _ in variables[:1])
        and not dataset
    ):
        raise Invalid("the nodes export only stored arrays; use submit(NAME).result().export(url)")
    try:
        session.export(variables, dataset, os.path.expanduser(path), form, bool(overwrite))
    except Conflict as refusal:
        raise Conflict(str(refusal).replace("--overwrite", "overwrite=True")) from None


def _steps(selection: Plan) -> list[Json]:
    axes = zip(selection._key().items(), selection._source["shape"], strict=True)
    ranges = {
        dim: at if isinstance(at, int) else {"start": at.start, "stop": at.stop}
        for (dim, at), length in axes
        if at != range(length)
    }
    return [{"op": "isel", "ranges": ranges}] if ranges else []


def export_by_nodes(session: Session, array: Json, url: str) -> None:
    """Has the nodes write a whole version to a URL."""
    if not (isinstance(url, str) and "://" in url):
        raise Invalid(f"give a file:// or s3:// URL, not {url!r}; `to_zarr` writes on this machine")
    session.export([(array["name"], array, [])], None, url, "zarr", overwrite=False)
