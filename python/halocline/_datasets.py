"""Writing several variables, from an xarray Dataset or from files."""

from __future__ import annotations

import warnings
from collections.abc import Callable, Mapping, Sequence
from functools import partial
from typing import TYPE_CHECKING, Any

from ._append import key_labels
from ._files import SURVEY_SECONDS, urls
from ._records import check_writable, put_record
from ._session import Json, route
from .errors import Invalid

if TYPE_CHECKING:
    import xarray as xr

    from .client import Client

#: The attributes that xarray may move into an encoding.
DESCRIBERS = ("bounds", "climatology", "grid_mapping")


def put_dataset(client: Client, name: str, dataset: xr.Dataset, options: Json) -> None:
    """`options` are those of `Client.put`."""
    from ._dated_cells import encoded  # noqa: PLC0415 - xarray is slow to import.
    from ._labels import encode_coord, plain, source_of  # noqa: PLC0415

    dim, dataset = options["append_dim"], dataset.copy()
    for variable in dataset.variables.values():
        variable.attrs.update(
            {k: variable.encoding[k] for k in DESCRIBERS if k in variable.encoding}
        )
    bounds = {dataset[k].attrs.get(it): dataset[k] for k in dataset.coords for it in DESCRIBERS[:2]}
    dataset = dataset.reset_coords([it for it in bounds if it in dataset.coords])
    names = [str(k) for k, it in dataset.items() if it.ndim and dim in (None, *it.dims)]
    _check(names, {k: list(map(str, dataset[k].dims)) for k in names}, options)
    if unheld := [
        k for k in dataset.coords if not dim and all(k not in dataset[it].coords for it in names)
    ]:
        raise Invalid(f"no variable lies along the coordinate {unheld[0]!r}; use drop_vars")
    check_writable(client._session, name, names, options["overwrite"], dim is not None)

    writes = {}
    for own in sorted(names, key=lambda it: it not in bounds):
        array = encoded(dataset[own], bounds.get(own), client[f"{name}.{own}"] if dim else None)
        try:
            _ = source_of(array, options["valid_range"]).dtype
        except Invalid as cause:
            raise Invalid(f"variable {own!r}: {cause}") from None
        chunks = _chunks(options, list(map(str, array.dims)))
        is_keyed = all(it in array.coords for it in _key(options))
        given = options | {"chunks": chunks} | ({} if is_keyed else {"key": None})
        given["assume_same"] = options["assume_same"] and own not in bounds
        writes[own] = partial(client.put, f"{name}.{own}", array, **given)
    if dim and (fixed := [it for it in dataset if it not in names]):
        stored = client.dataset(name).to_xarray().variables
        _warn_unread(
            [k for k in fixed if k not in stored or not stored[k].equals(dataset[k].variable)]
        )
    scalars = [encode_coord(str(k), it.variable) for k, it in dataset.items() if not it.ndim]
    _write(client, name, writes, names, {"attrs": plain(dataset.attrs), "coords": scalars}, options)


def import_dataset(
    client: Client, name: str, sources: str | Sequence[str], variables: list[str], options: Json
) -> None:
    """`options` are those of `Client.import_files`."""
    dim = options.get("append_dim")
    request = {k: bool(options.get(k)) for k in ("allow_unwritten", "unverified")}
    asked = {"sources": urls(sources), "variables": variables}
    concat_dim = {"concat_dim": options.get("concat_dim") or dim}
    found = client._session.call(
        "POST", route("contents"), request | asked | concat_dim, SURVEY_SECONDS
    )
    listed = {it["name"]: it for it in found["variables"] if not (dim and it["file"])}
    dims = {
        k: it["dims"] + ([] if it["file"] else [found["concat_dim"]]) for k, it in listed.items()
    }
    _check(list(listed), dims, options)
    check_writable(client._session, name, listed, bool(options.get("overwrite")), dim is not None)

    def write(own: str) -> None:
        file = listed[own]["file"]
        given: Json = options | {
            "concat_dim": found["concat_dim"],
            "chunks": _chunks(options, dims[own]),
        }
        given |= {"concat_dim": None, "key": None} if file else {}
        # Bounds in other units would be joined as if they were in the same.
        given |= {"assume_same": False} if listed[own]["is_bounds"] else {}
        client.import_files(f"{name}.{own}", file or sources, own, **given).result()

    writes = {own: partial(write, own) for own in listed}
    _write(client, name, writes, list(listed), found["labels"], options)
    if left_out := found["left_out"]:
        why = "being text, in an inner group, or not the same in every file"
        warnings.warn(f"{', '.join(left_out)} cannot be in this dataset, {why}", stacklevel=3)
    if dim:
        fixed = [it["name"] for it in found["variables"] if it["file"] and not it["is_bounds"]]
        scalars = found["labels"]["coords"]
        _warn_unread(
            fixed + [it["name"] for it in scalars if "grid_mapping_name" not in it["attrs"]]
        )


def _warn_unread(names: Sequence[object]) -> None:
    if listed := ", ".join(map(str, names)):
        warnings.warn(
            f"{listed} do not lie along the dimension, and are not appended", stacklevel=4
        )


def _check(names: list[str], dims: Mapping[str, list[str]], options: Json) -> None:
    if not names:
        raise Invalid(f"no variable lies along {options.get('append_dim') or 'any dimension'}")
    if options.get("region") is not None:
        raise Invalid("a region is written to one array; give its name, as in NAME.VARIABLE")
    if options.get("dims") is not None or not isinstance(options.get("chunks") or {}, Mapping):
        raise Invalid("for a dataset, leave dims out, and give chunks by name")
    for dim in options.get("chunks") or ():
        if all(dim not in it for it in dims.values()):
            raise Invalid(f"chunks names no dimension {dim!r}")


def _chunks(options: Json, dims: list[str]) -> dict[str, int] | None:
    return {dim: it for dim, it in (options.get("chunks") or {}).items() if dim in dims} or None


def _key(options: Json) -> list[str]:
    return [it for it in key_labels(options["key"]) or () if it != "none"]


def _write(
    client: Client,
    name: str,
    writes: Mapping[str, Callable[[], Any]],
    names: list[str],
    labels: Json,
    options: Json,
) -> None:
    """Commits each variable in turn, and then, unless it appends, the record."""
    order, appends = list(writes), options.get("append_dim") is not None
    for nth, own in enumerate(order):
        try:
            writes[own]()
        except BaseException as cause:
            advice = (
                f"append only {order[nth:]} to finish" if appends else "a repeat needs overwrite"
            )
            cause.add_note(
                f"That was variable {own!r}." + f" {order[:nth]} are written; {advice}." * (nth > 0)
            )
            raise
    if not appends:
        ttl, overwrite = options.get("ttl"), bool(options.get("overwrite"))
        put_record(client._session, name, names, labels, ttl, overwrite)
