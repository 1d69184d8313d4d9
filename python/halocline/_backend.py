"""`xarray.open_dataset(..., engine="halocline")`."""

import os
from collections.abc import Iterable, Mapping
from functools import cache
from pathlib import Path
from typing import Any

import xarray as xr
from xarray.backends import BackendEntrypoint, api

from ._dates import as_numbers
from ._types import Variable
from .client import connect
from .errors import Invalid
from .plan import Plan


class Backend(BackendEntrypoint):
    """Opens an `Array`, a selection, `NAME`, `NAME@3`, `CLUSTER/NAME`, or a list of these."""

    description = "Open arrays of a Halocline cluster"

    def guess_can_open(self, filename_or_obj: Any) -> bool:
        return isinstance(filename_or_obj, Plan)

    def open_dataset(
        self,
        filename_or_obj: Any,
        *,
        drop_variables: str | Iterable[str] | None = None,
        mask_and_scale: bool | Mapping[str, bool] = True,
        decode_times: Any = True,
        decode_timedelta: Any = None,
        use_cftime: bool | Mapping[str, bool] | None = None,
        concat_characters: bool | Mapping[str, bool] = True,
        decode_coords: bool | str = True,
        cluster: str | os.PathLike[str] | None = None,
        token: str | None = None,
    ) -> xr.Dataset:
        """Cells and text are stored decoded, so `mask_and_scale` and `concat_characters` have
        nothing to do."""
        times = {"decode_times": decode_times, "decode_timedelta": decode_timedelta}
        is_default = decode_times is True and decode_timedelta is None and use_cftime is None

        def variable(given: object) -> xr.Dataset:
            if isinstance(given, str | os.PathLike):
                if cluster is None and Path(given, "cluster.json").is_file():
                    raise Invalid(f"{given} is a cluster; name an array: {Path(given, 'NAME')}")
                place, _, name = os.fspath(given).rpartition("/")
                if place and cluster is not None:
                    raise Invalid(f"{given} names its cluster; leave out cluster=")
                given = connect(place or cluster, token).open(name)
                _allow_names()
            if not isinstance(given, Plan):
                raise Invalid(f"give a halocline.Array or an array's name, not {given!r:.60}")
            array = given.to_xarray(decode_times=decode_times is not False)
            if array.name in array.dims or array.name in array.coords:
                array = array.rename({array.name: f"{array.name}_coord"})
            source = {"source": array.encoding["source"]}
            if not is_default:
                # xarray is given the cluster's dates as plain numbers, and not the stored units.
                numbers = {k: as_numbers(it.variable, str(k)) for k, it in array.coords.items()}
                # What the cluster finds no dates in stays numbers, so xarray must not see it.
                undated = {k: it.variable for k, it in array.coords.items() if _is_undated(it)}
                stored = array.assign_coords(numbers).drop_vars(list(undated)).to_dataset()
                decoded = xr.decode_cf(stored, mask_and_scale=False, use_cftime=use_cftime, **times)  # type: ignore[arg-type]
                array = decoded[array.name].assign_coords(undated)

            def pinned(it: Variable) -> Variable:
                return _Pinned(it.dims, it._data, it.attrs, it.encoding | source)

            # Variables that are given as coordinates would lose their class.
            others = [name for name in array.coords if name not in array.dims]
            variables = {name: pinned(array[name].variable) for name in others}
            variables[array.name] = pinned(array.variable)
            return xr.Dataset(variables, array.drop_vars(others).coords).set_coords(others)

        items = filename_or_obj if isinstance(filename_or_obj, list | tuple) else [filename_or_obj]
        if all(isinstance(it, Plan) for it in items) and (cluster, token) != (None, None):
            raise Invalid("an Array has its own cluster and token; leave out cluster= and token=")
        merged = xr.merge(map(variable, items), compat="equals", join="exact")
        merged = merged if decode_coords else merged.reset_coords()
        dropped = [drop_variables] if isinstance(drop_variables, str) else drop_variables or []
        return merged.drop_vars(list(dropped), errors="ignore")


@cache
def _allow_names() -> None:
    """Lets xarray before 2026.7 chunk what is not a file, as later releases do.

    Once an engine has returned, xarray asks when the file was changed, and offers no hook.
    """
    ask = getattr(api, "_get_mtime", None)
    if ask is None:
        return

    def ask_if_a_file(filename_or_obj: object) -> object:
        try:
            return ask(filename_or_obj)
        except OSError:
            return None

    try:
        ask(os.path.join(os.devnull, "name"))
    except OSError:
        vars(api)["_get_mtime"] = ask_if_a_file


def _is_undated(coord: xr.DataArray) -> bool:
    """Whether it is numbers that count from some origin."""
    return coord.dtype.kind in "iuf" and "since" in str(coord.attrs.get("units")).lower()


class _Pinned(Variable):
    """Puts the version in Dask's keys.

    xarray makes them from the arguments of `open_dataset` alone. Two versions that were opened by
    one name would share keys, and Dask would take one's cells for the other's.
    """

    __slots__ = ()

    def chunk(self, *arguments: Any, **named: Any) -> Any:
        options = named.get("from_array_kwargs") or {}
        if options.get("name"):
            name = f"{options['name']}-{self.encoding.get('source')}"
            named["from_array_kwargs"] = options | {"name": name}
        plain = xr.Variable(self.dims, self._data, self.attrs, self.encoding)
        return plain.chunk(*arguments, **named)
