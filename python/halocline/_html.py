"""A plan as a notebook shows it. Every text passes through `_row` or `escape`, and stays text."""

from __future__ import annotations

from collections.abc import Mapping
from html import escape
from typing import TYPE_CHECKING, Any

import numpy as np

if TYPE_CHECKING:
    import xarray as xr

    from .plan import Plan

#: Longer values are cut short, and later rows left out.
LETTERS = 2000
ROWS = 100
CELL = "text-align:left;vertical-align:top;padding:2px 18px 2px 0;white-space:pre-wrap"


def render(plan: Plan, title: str, note: str, labelled: xr.DataArray) -> str:
    """`labelled` has the plan's coordinates and attributes."""
    coords = {str(name): coord for name, coord in labelled.coords.items()}
    axes = [
        [dim, f"{length:,}", f"{chunk:,}", _span(coords.pop(dim)) if dim in coords else ""]
        for dim, length, chunk in zip(plan.dims, plan.shape, plan.chunks, strict=True)
    ]
    others = [[name, ", ".join(map(str, it.dims)), _span(it)] for name, it in coords.items()]
    facts = [str(plan.dtype), size(plan.nbytes), note]
    return (
        f"<div><div><b>{escape(title)}</b></div>"
        f'<div style="opacity:0.7;margin:2px 0 6px">{escape(" · ".join(facts))}</div>'
        + _table(["Dimension", "Length", "Chunk", "Labels"], axes)
        + _table(["Coordinate", "Along", "Labels"], others)
        + _attributes(labelled.attrs)
        + "</div>"
    )


def notice(title: str, text: str) -> str:
    return f"<div><div><b>{escape(title)}</b></div><div>{escape(text)}</div></div>"


def _attributes(attrs: Mapping[Any, Any]) -> str:
    table = _table([], [[str(name), str(value)] for name, value in attrs.items()])
    return table and f"<details><summary>Attributes ({len(attrs)})</summary>{table}</details>"


def _table(heads: list[str], rows: list[list[str]]) -> str:
    shown = rows if len(rows) <= ROWS else [*rows[:ROWS], [f"and {len(rows) - ROWS} more"]]
    body = _row("th", heads) + "".join(_row("td", row) for row in shown)
    return f'<table style="margin:0 0 6px">{body}</table>' if rows else ""


def _row(tag: str, texts: list[str]) -> str:
    cut = (text if len(text) <= LETTERS else f"{text[:LETTERS]}…" for text in texts)
    return "<tr>" + "".join(f'<{tag} style="{CELL}">{escape(t)}</{tag}>' for t in cut) + "</tr>"


def _span(coord: xr.DataArray) -> str:
    """Its first and last labels, or a grid's least and greatest, and their units."""
    values = coord.values.reshape(-1)
    if coord.ndim > 1 and values.dtype.kind in "iuf":
        values = np.array([np.fmin.reduce(values), np.fmax.reduce(values)])
    ends = " … ".join(map(_label, values[[0, -1]] if len(values) > 1 else values))
    return f"{ends} {coord.attrs.get('units', '')}".rstrip()


def _label(value: Any) -> str:
    if isinstance(value, np.datetime64):
        return str(np.datetime_as_string(value, unit="auto"))
    return f"{value:g}" if isinstance(value, np.floating) else str(value)


def size(count: int) -> str:
    power = min((len(str(count)) - 1) // 3, 5)
    return f"{count / 1000**power:.4g} {['B', 'kB', 'MB', 'GB', 'TB', 'PB'][power]}"
