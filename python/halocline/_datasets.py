"""Writing several variables, from an xarray Dataset or from files."""

from __future__ import annotations

import json
import warnings
from collections.abc import Callable, Mapping, Sequence
from contextlib import suppress
from typing import TYPE_CHECKING

from ._append import key_labels
from ._files import SURVEY_SECONDS, urls
from ._native import library
from ._records import VARIABLES, is_mapping, named_mappings, write_dataset
from ._session import Json, route
from .dataset import Dataset
from .errors import Invalid, NotFound

if TYPE_CHECKING:
    import xarray as xr

    from .array import Array
    from .client import Client

#: The attributes that xarray may move into an encoding.
DESCRIBERS = ("bounds", "climatology", "grid_mapping")


def put_dataset(client: Client, name: str, dataset: xr.Dataset, options: Json) -> Dataset:
    """`options` are those of `Client.put`."""
    from ._dated_cells import encoded  # noqa: PLC0415 - xarray is slow to import.
    from ._labels import encode_scalar, plain, source_of  # noqa: PLC0415

    dim, dataset = options["append_dim"], dataset.copy()
    for variable in dataset.variables.values():
        variable.attrs.update(
            {k: variable.encoding[k] for k in DESCRIBERS if k in variable.encoding}
        )
    bounds = {dataset[k].attrs.get(it): dataset[k] for k in dataset.coords for it in DESCRIBERS[:2]}
    dataset = dataset.reset_coords([it for it in bounds if it in dataset.coords])
    if dim in dataset.coords and dim not in dataset.dims:
        dataset = _as_one_step(client, name, dataset, dim)
    names = [str(k) for k, it in dataset.items() if it.ndim and dim in (None, *it.dims)]
    _check(names, {k: list(map(str, dataset[k].dims)) for k in names}, options)
    if unheld := [
        k for k in dataset.coords if not dim and all(k not in dataset[it].coords for it in names)
    ]:
        raise Invalid(f"no variable lies along the coordinate {unheld[0]!r}; use drop_vars")

    writes: dict[str, tuple[xr.DataArray, Json]] = {}
    for own in sorted(names, key=lambda it: it not in bounds):
        array = encoded(dataset[own], bounds.get(own), client[f"{name}.{own}"] if dim else None)
        array = array.assign_attrs(_record_of_mappings(dataset, own))
        try:
            _ = source_of(array, options["valid_range"]).dtype
        except Invalid as cause:
            raise Invalid(f"variable {own!r}: {cause}") from None
        chunks = _chunks(options, list(map(str, array.dims)))
        is_keyed = all(it in array.coords for it in _key(options))
        given = options | {"chunks": chunks} | ({} if is_keyed else {"key": None})
        given["assume_same"] = options["assume_same"] and own not in bounds
        writes[own] = array, given
    if dim:
        fixed = (dataset[it] for it in dataset if it not in names)
        _warn_unread([it.name for it in fixed if not _is_stored(client, name, it)])
    masks = bool(options["valid_range"])
    scalars = [
        encode_scalar(str(k), it.variable, masks) for k, it in dataset.items() if not it.ndim
    ]
    labels = {"attrs": plain(dataset.attrs), "coords": scalars}

    def write(own: str, batch: str) -> Array:
        array, given = writes[own]
        return client._drafting(batch).put(f"{name}.{own}", array, **given)

    return _write(client, name, write, list(writes), names, labels, options)


def import_dataset(
    client: Client, name: str, sources: str | Sequence[str], variables: list[str], options: Json
) -> Dataset:
    """`options` are those of `Client.import_files`."""
    dim = options.get("append_dim")
    request = {k: bool(options.get(k)) for k in ("allow_unwritten", "unverified")}
    request["no_valid_range"] = not options.get("valid_range", True)
    asked: Json = {"sources": urls(sources), "variables": variables}
    if dim and VARIABLES in (record := client._open(name, None)).dims:
        asked["stored"] = record.coords[VARIABLES].values.tolist()
    concat_dim = {"concat_dim": options.get("concat_dim") or dim}
    found = client._session.call(
        "POST", route("contents"), request | asked | concat_dim, SURVEY_SECONDS
    )
    listed = {it["name"]: it for it in found["variables"] if not (dim and it["file"])}
    dims = {
        k: it["dims"] + ([] if it["file"] else [found["concat_dim"]]) for k, it in listed.items()
    }
    _check(list(listed), dims, options)
    keyed = [k for k, it in listed.items() if set(_key(options)) <= set(it["coords"])]

    def write(own: str, batch: str) -> Array:
        file = listed[own]["file"]
        given: Json = options | {
            "concat_dim": None if file else found["concat_dim"],
            "chunks": _chunks(options, dims[own]),
        }
        if file or (keyed and own not in keyed and not found["concat_dim"]):
            given["key"] = None
        # Bounds in other units would be joined as if they were in the same.
        given |= {"assume_same": False} if listed[own]["is_bounds"] else {}
        drafting = client._drafting(batch, drop_coords=found["varying"] if file else [])
        return drafting.import_files(f"{name}.{own}", file or found["files"], own, **given).result()

    def check_unchanged() -> None:
        files = {"files": found["files"], "states": found["states"], "variables": variables}
        client._session.call("POST", route("contents", "check"), files, SURVEY_SECONDS)

    names = list(listed)
    stored = _write(client, name, write, names, names, found["labels"], options, check_unchanged)
    if left_out := ", ".join(found["left_out"]):
        why = (
            "text, empty, on one dimension twice, in an inner group, or not the same in every file"
        )
        warnings.warn(f"{left_out} cannot be in this dataset, being {why}", stacklevel=3)
    if dim:
        fixed = [it["name"] for it in found["variables"] if it["file"] and not it["is_bounds"]]
        scalars = [it["name"] for it in found["labels"]["coords"] if not is_mapping(it["attrs"])]
        _warn_unread(fixed + scalars)
    elif masked := ", ".join(found["masked"]):
        warnings.warn(
            f"masked {masked}, being outside the valid range or equal to a default fill; if that "
            "is a real value, import again with valid_range=False",
            stacklevel=3,
        )
    return stored


def _record_of_mappings(dataset: xr.Dataset, own: str) -> Json:
    """What an array must remember of the grid mappings that its variable names."""
    from ._labels import plain  # noqa: PLC0415 - xarray is slow to import.

    named = named_mappings(dataset[own].attrs)
    mappings = [plain(dataset[it].attrs) for it in named if it in dataset.data_vars]
    record: Json = json.loads(library().record_of_mappings(json.dumps(mappings).encode()))
    return record


def _as_one_step(client: Client, name: str, step: xr.Dataset, dim: str) -> xr.Dataset:
    """Gives a scalar's dimension to the variables that have it in the stored dataset."""
    along = {}
    for own in step:
        with suppress(NotFound):
            if dim in (dims := client._open(f"{name}.{own}", None).dims):
                along[own] = step[own].expand_dims(dim, dims.index(dim))
    return step.drop_vars([*along, dim]).assign(along)


def _is_stored(client: Client, name: str, fixed: xr.DataArray) -> bool:
    """Whether a dataset has this variable as it is. The others may be out of step, or removed."""
    from ._dated_cells import decoded  # noqa: PLC0415 - xarray is slow to import.

    own = str(fixed.name)
    try:
        array = client._open(f"{name}.{own}" if fixed.ndim else name, None)
    except NotFound:
        return False
    if fixed.ndim:
        return bool(decoded(array, own, array.to_xarray().variable).equals(fixed.variable))
    return own in array.coords and bool(array.coords[own].variable.equals(fixed.variable))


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
    return [it for it in key_labels(options.get("key")) or () if it != "none"]


def _write(
    client: Client,
    name: str,
    write: Callable[[str, str], Array],
    order: list[str],
    names: list[str],
    labels: Json,
    options: Json,
    check: Callable[[], None] = lambda: None,
) -> Dataset:
    """Drafts the variables in this `order`, makes the `check`, and publishes them as `names`."""

    def draft(batch: str) -> list[Json]:
        drafts = {}
        for own in order:
            try:
                drafts[own] = write(own, batch)._source
            except BaseException as cause:
                cause.add_note(f"That was variable {own!r}. Nothing was stored.")
                raise
        check()
        return [drafts[own] for own in names]

    session = client._session
    return Dataset._stored(session, *write_dataset(session, name, names, labels, options, draft))
