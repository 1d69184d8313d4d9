"""From a user's function and arrays to a program, and to a step for each of its outputs."""

from __future__ import annotations

import json
import sys
from collections.abc import Callable, Collection, Mapping, Sequence
from dataclasses import replace
from typing import Any

import numpy as np

from .._builder import values
from .._native import library
from ..dataset import Dataset
from ..errors import Invalid, Unsupported
from ..plan import Plan
from .translation import OF, Call, Input, Plain, Translation, translate


def apply_ufunc(
    func: Callable[..., Any],
    *args: Any,
    input_core_dims: Sequence[Sequence[str]] | None = None,
    output_core_dims: Sequence[Sequence[str]] | None = ((),),
    exclude_dims: Collection[str] = frozenset(),
    vectorize: bool = False,
    join: str = "exact",
    dataset_join: str = "exact",
    dataset_fill_value: object = None,
    keep_attrs: bool | str | None = None,
    kwargs: Mapping[str, Any] | None = None,
    dask: str = "forbidden",
    output_dtypes: Sequence[Any] | None = None,
    output_sizes: Mapping[str, int] | None = None,
    meta: object = None,
    dask_gufunc_kwargs: Mapping[str, Any] | None = None,
    on_missing_core_dim: str = "raise",
) -> Any:
    """Runs a Python function on each cell or line on the cluster, as `xarray.apply_ufunc` would.

    It gives a plan, or a tuple of plans if `output_core_dims` lists several outputs. The function
    is read now, with its globals and `kwargs`, and `Unsupported` names any line of it that the
    cluster cannot run. The options for Dask are ignored, apart from the types and sizes of outputs.

    >>> def spread(series):
    ...     return np.nanmax(series) - np.nanmin(series)
    >>> plan = halocline.apply_ufunc(spread, sst, input_core_dims=[["time"]], vectorize=True)
    """
    if join != "exact":
        raise Invalid('coordinates must agree, so apply_ufunc takes only join="exact"')
    cores = _core_dims(
        "input_core_dims", [()] * len(args) if input_core_dims is None else input_core_dims
    )
    outputs = _core_dims(
        "output_core_dims", ((),) if output_core_dims is None else output_core_dims
    )
    if len(cores) != len(args) or not outputs:
        raise Invalid(f"input_core_dims needs a list for each of the {len(args)} arguments")
    if output_dtypes is not None and not (
        isinstance(output_dtypes, list | tuple) and len(output_dtypes) == len(outputs)
    ):
        raise Invalid(f"output_dtypes needs a list of {len(outputs)}, with a type for each output")
    stated = {**(dask_gufunc_kwargs or {}).get("output_sizes", {}), **(output_sizes or {})}
    call = Call(func, args, kwargs or {}, outputs, dtypes=output_dtypes, sizes=stated)
    results = planned(call, cores, vectorize, exclude_dims)
    arrays = [it for it in args if is_labelled(it)]
    results = [_with_attrs(it, arrays, keep_attrs) for it in results]
    return tuple(results) if len(results) > 1 else results[0]


def planned(
    call: Call,
    cores: Sequence[Sequence[str]],
    is_vectorized: bool = True,
    excluded: Collection[str] = (),
    **more: object,
) -> list[Plan]:
    """A plan for each output of a call whose arguments are still as the user gave them."""
    translated, operands, sizes = prepared(call, cores, is_vectorized, excluded)
    made = translation(translated, sizes)
    results = outputs_of(made, operands, sizes=made.sizes, **more)
    for place, dims in enumerate(call.outputs):
        own = zip(translated.outputs[place], dims, strict=True)
        if changed := {new: old for new, old in own if new != old}:
            results[place] = results[place].rename(changed)
    return results


def prepared(
    call: Call,
    cores: Sequence[Sequence[str]],
    is_vectorized: bool = True,
    excluded: Collection[str] = (),
) -> tuple[Call, list[Plan], dict[str, int]]:
    """That call as the translator takes it, a plan for each input, and their core lengths."""
    first = next((it for it in call.arguments if isinstance(it, Plan)), None)
    if first is None or any(
        isinstance(it, Dataset) or hasattr(it, "data_vars") for it in call.arguments
    ):
        raise Invalid(
            "a function on the cluster needs a plan or a stored array, and takes a dataset's "
            "variables one at a time; for other values, use xarray"
        )
    labelled: dict[int, Any] = {k: it for k, it in enumerate(call.arguments) if is_labelled(it)}
    others = _other_dims(labelled, cores, call.outputs, excluded)

    def own_name(dim: str, owner: str = "the result") -> str:
        """An excluded dimension may have another length in each array, so each has its own."""
        return f"{dim}{OF}{owner}" if dim in excluded else dim

    arguments = [_constant(*it, is_vectorized) for it in zip(call.arguments, cores, strict=True)]
    operands, sizes = [], dict[str, int]()
    for place, array in labelled.items():
        name = f"argument {place + 1}"
        is_time = array.dtype.kind in "mM" and not array.isnull().any()
        if array.dtype.kind not in "biuf" and not is_time:
            raise Unsupported(
                f"{name} holds {array.dtype}, and a function can get only numbers, or NumPy's "
                'times without NaT. Convert it first, as with coordinate("time.year").'
            )
        names = {dim: own_name(dim, name) for dim in cores[place]}
        own = frozenset(array.dims).difference(names)
        is_repeated = sum(it is array for it in labelled.values()) > 1
        arguments[place] = Input(name, array.dtype, tuple(names.values()), own, is_repeated)
        operands.append(_operand(array.astype("int64") if is_time else array, names, first))
        if not (isinstance(array, Plan) and array._step.is_latest):
            sizes |= {new: array.sizes[old] for old, new in names.items()}

    kept = {dim for place in labelled for dim in cores[place] if dim not in excluded}
    translated = replace(
        call,
        arguments=arguments,
        outputs=[tuple(map(own_name, it)) for it in call.outputs],
        other_dims=None if is_vectorized else others,
        sizes={own_name(dim): int(n) for dim, n in call.sizes.items() if dim not in kept},
    )
    return translated, operands, sizes


def outputs_of(made: Translation, operands: Sequence[Plan], **more: object) -> list[Plan]:
    """The cluster is asked at once, so that a mistake fails on the line that has it."""
    first, results = operands[0], []
    others = [first._operand(it) for it in operands[1:]]
    for place, (port, dtype) in enumerate(zip(made.program["outputs"], made.dtypes, strict=True)):
        result = first._then("run", program=made.program, output=place, others=others, **more)
        results.append(result if dtype.name == port["type"] else result.astype(dtype))
    results[0]._ask()
    return results


def _core_dims(name: str, given: Sequence[Sequence[str]]) -> list[tuple[str, ...]]:
    def is_list(it: object) -> bool:
        return isinstance(it, list | tuple)

    if not is_list(given) or not all(is_list(it) and len(set(it)) == len(it) for it in given):
        raise Invalid(f'{name} needs a list of names for each array, as in [["time"], []]')
    return [tuple(it) for it in given]


def is_labelled(value: object) -> bool:
    xarray = sys.modules.get("xarray")
    return isinstance(value, (Plan, xarray.DataArray, xarray.Variable) if xarray else Plan)


def _other_dims(
    labelled: Mapping[int, Any],
    cores: Sequence[Sequence[str]],
    outputs: Sequence[Sequence[str]],
    excluded: Collection[str],
) -> list[str]:
    """The dimensions along which the lines lie, in the result's order."""
    every_core = {dim for it in (*cores, *outputs) for dim in it}
    if isinstance(excluded, str) or not every_core.issuperset(excluded):
        raise Invalid("exclude_dims needs a set of core dimensions")
    others: dict[str, None] = {}
    for place, array in labelled.items():
        dims = array.dims
        if missing := [it for it in cores[place] if it not in dims]:
            raise Invalid(f"argument {place + 1} has no dimension {missing[0]!r}; it has {dims}")
        own = [it for it in dims if it not in cores[place]]
        if stray := [it for it in own if it in every_core]:
            raise Invalid(
                f"argument {place + 1} has the core dimension {stray[0]!r}; list it there too"
            )
        others |= dict.fromkeys(own)
    return list(others)


def _operand(array: Any, names: Mapping[str, str], like: Plan) -> Plan:
    changed = {old: new for old, new in names.items() if old != new}
    if isinstance(array, Plan):
        return array.rename(changed) if changed else array
    array = sys.modules["xarray"].DataArray(array)
    return like._plan(values(array.rename(changed)))


def _constant(value: Any, core_dims: Sequence[str], is_vectorized: bool) -> object:
    """An argument with no names of dimensions, as the function gets it."""
    if is_labelled(value) or isinstance(value, Plain) or not is_vectorized:
        return value
    if np.ndim(value) != len(core_dims):
        raise Invalid(
            "an argument with no names of dimensions must have just its core dimensions; make it "
            "a DataArray, or pass it in kwargs"
        )
    return np.asarray(value) if hasattr(value, "__array__") or core_dims else value


def translation(call: Call, sizes: Mapping[str, int]) -> Translation:
    """One that serves for any lengths if possible, and otherwise one for those of these arrays."""
    try:
        made = translate(call)
    except Unsupported:
        if not sizes:
            raise
        made = translate(replace(call, sizes={**call.sizes, **sizes}))
    try:
        library().verify_program(json.dumps(made.program))
    except Invalid as cause:
        raise Unsupported(
            f"{made.program['places'][0]}: {cause}. Split the function in two."
        ) from None
    return made


def _with_attrs(result: Plan, arrays: Sequence[Any], keep_attrs: bool | str | None) -> Plan:
    if keep_attrs in (None, False, "drop"):
        return result
    attrs = dict(arrays[0].attrs)
    if keep_attrs == "drop_conflicts":
        every = [dict(it.attrs) for it in arrays]
        attrs = {name: value for it in every for name, value in it.items()}
        attrs = {
            k: v for k, v in attrs.items() if all(np.array_equal(it.get(k, v), v) for it in every)
        }
    elif keep_attrs not in (True, "override"):
        raise Invalid('keep_attrs takes True, False, "override", "drop" or "drop_conflicts"')
    return result.assign_attrs(attrs)
