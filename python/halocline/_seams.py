"""How the edges of a model's grid meet."""

from __future__ import annotations

import dataclasses
from collections.abc import Mapping, Sequence
from typing import TYPE_CHECKING, Any, Literal

from ._builder import Builder, names
from ._strict import flag
from .errors import Invalid

if TYPE_CHECKING:
    from .plan import Plan

Names = str | Sequence[str]
DIRECTIONS = {"X": "x", "Y": "y"}


@dataclasses.dataclass(frozen=True, eq=False)
class Seams:
    """The edges of a grid, described once for `smooth`, `rolling`, `shift` and every other stencil.

    Make one with `periodic`, `tripolar` or `faces`, and pass it as `seams=`. A dimension may be
    given as several names, such as `["xt", "xu"]`, of which each array has one. If a selection has
    cut a dimension that has a seam, `sizes` must give its length.

    >>> plan = sst.diff("lon", seams=halocline.Seams.periodic("lon"))
    """

    _description: Mapping[str, Any]
    _other: Plan | None = None

    @classmethod
    def periodic(
        cls, *dims: Names, period: float | None = None, sizes: Mapping[str, int] | None = None
    ) -> Seams:
        """Dimensions that wrap round.

        Args:
            *dims: The dimensions.
            period: How far the coordinate of one dimension goes in a round, such as 360.
                `differentiate` needs it unless the coordinate's steps are exactly equal.
            sizes: The lengths of dimensions.
        """
        if not dims or (period is not None and len(dims) > 1):
            raise Invalid("periodic takes one dimension or more, and with a period only one")
        return cls._of({"periodic": [{"dim": names(it), "period": period} for it in dims]}, sizes)

    @classmethod
    def tripolar(
        cls, *, y: Names, x: Names, pivot: Literal["T", "F"], sizes: Mapping[str, int] | None = None
    ) -> Seams:
        """A grid whose `x` wraps round, and whose last row is folded onto itself.

        Args:
            y: The dimension that ends at the fold, without any row of halo beyond it.
            x: The dimension that wraps round, without any repeated columns.
            pivot: The point about which it is folded. "T" is for ORCA2, ORCA025 and ORCA12, and
                "F" for ORCA1, ORCA05, MOM and POP.
            sizes: The lengths of dimensions.
        """
        return cls._of({"tripolar": {"y": names(y), "x": names(x), "pivot": pivot}}, sizes)

    @classmethod
    def faces(
        cls,
        connections: Mapping[str, Mapping[int, Mapping[str, Any]]],
        *,
        y: str | Mapping[str, str],
        x: str | Mapping[str, str],
        sizes: Mapping[str, int] | None = None,
    ) -> Seams:
        """Faces that are joined and rotated, as in ECCO, LLC4320 and cubed spheres.

        Args:
            connections: xgcm's `face_connections`, with the axes "X" and "Y".
            y: The dimension of the axis "Y" at the cells' centres, or as in xgcm its names by
                position, such as `{"center": "j", "left": "j_g"}`.
            x: The same for the axis "X".
            sizes: The lengths of dimensions.
        """
        try:
            ((dim, faces),) = connections.items()
            links = [_links(faces[number]) for number in range(len(faces))]
        except (AttributeError, KeyError, TypeError, ValueError) as cause:
            raise Invalid(
                'connections are like {"face": {0: {"X": (None, (1, "X", False))}, 1: ...}}, with '
                f'the faces counted from 0 and the axes "X" and "Y" ({cause!r:.80})'
            ) from None
        axes = {"y": _by_position(y), "x": _by_position(x)}
        return cls._of({"faces": {"dim": dim, **axes, "links": links}}, sizes)

    def at(self, point: Literal["T", "U", "V", "F"]) -> Seams:
        """For an array at its cells' centres, east sides, north sides or north-east corners."""
        return dataclasses.replace(self, _description={**self._description, "point": point})

    def vector(self, component: Literal["x", "y"], other: Plan | None = None) -> Seams:
        """For one component of a vector, which changes its sign where a seam turns it round.

        Args:
            component: The direction of the component that the array is.
            other: The vector's other component, which `shift` and `diff` take beyond a seam between
                rotated faces.
        """
        if not isinstance(other, Builder | None):
            raise Invalid("the other component must be a plan or a stored array")
        return Seams({**self._description, "component": component}, other)

    def __repr__(self) -> str:
        details = [self._description.get(it) for it in ("point", "component")]
        words = [*self._description["grid"], *filter(None, details)]
        return f"<halocline.Seams {', '.join(words)}>"

    @classmethod
    def _of(cls, grid: Mapping[str, Any], sizes: Mapping[str, int] | None) -> Seams:
        return cls({"grid": grid, "sizes": dict(sizes or {})})


def seams_for(subject: Builder, seams: Seams | None) -> dict[str, Any]:
    """The argument of a step, or none."""
    if seams is None:
        return {}
    if not isinstance(seams, Seams):
        raise Invalid(f"seams takes a halocline.Seams, not {seams!r:.60}")
    return {"seams": {**seams._description, "other": subject._operand(seams._other)}}


def in_order(dims: Sequence[str], seams: Seams | None) -> list[str]:
    """The order in which to go along several dimensions, one at a time, so that it equals a box.

    Beyond a seam the cells may be turned round, so it is crossed before anything else is done.
    """
    grid = seams._description["grid"] if isinstance(seams, Seams) else {}
    faces = grid.get("faces", {})
    turning = {*grid.get("tripolar", {}).get("y", ())}
    turning |= {name for axis in "yx" for name in faces.get(axis, {}).values()}
    if len(turning.intersection(dims)) > 1:
        raise Invalid(
            "on joined faces, y and x cannot be taken one after the other, since a neighbour may "
            "be rotated; use stencil or map_window"
        )
    return sorted(dims, key=lambda dim: dim not in turning)


def without_sign(seams: Seams | None) -> Seams | None:
    """For counts of an array's cells, which lie where it does and are no vector."""
    if seams is None:
        return None
    return Seams({name: it for name, it in seams._description.items() if name != "component"})


def _by_position(dim: str | Mapping[str, str]) -> dict[str, str]:
    if not isinstance(dim, str | Mapping):
        raise Invalid('on faces, give names by position, as in {"center": "i", "left": "i_g"}')
    return {"center": dim} if isinstance(dim, str) else dict(dim)


def _links(face: Mapping[str, Any]) -> dict[str, Any]:
    def link(given: Any) -> list[Any] | None:
        if given is None:
            return None
        number, axis, is_reversed = given
        return [number, DIRECTIONS[axis], flag("a connection's third item", is_reversed)]

    return {DIRECTIONS[axis]: [link(start), link(end)] for axis, (start, end) in face.items()}
