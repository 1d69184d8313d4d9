"""Stored datasets. The variable `sst` of the dataset `sea` is the ordinary array `sea.sst`.

The array `sea` is the dataset's *record*, as `crates/core/src/dataset.rs` describes it.
"""

from collections.abc import Callable

from ._patience import briefly
from ._session import Json, Session, request_id, route
from ._space import ttl_text
from .errors import HaloclineError

#: The dimension of a record.
VARIABLES = "halocline:variables"


def is_record(stored: Json) -> bool:
    return list(stored["dims"]) == [VARIABLES]


def is_mapping(attrs: Json) -> bool:
    """Whether a scalar with these attributes only describes the grid."""
    return not attrs.keys().isdisjoint({"grid_mapping_name", "crs_wkt", "spatial_ref"})


def named_mappings(attrs: Json) -> list[str]:
    """The names in a variable's `grid_mapping`, which may include those of coordinates."""
    return str(attrs.get("grid_mapping", "")).replace(":", " ").split()


def write_dataset(
    session: Session,
    name: str,
    variables: list[str],
    labels: Json,
    options: Json,
    draft: Callable[[str], list[Json]],
) -> tuple[list[tuple[str, Json]], Json]:
    """Writes all or nothing. `draft` makes an array for each variable, by jobs of a batch."""
    batch, may_commit = request_id(), False
    write: Json = {"name": name, "batch": batch, "variables": variables, "labels": labels}
    write |= {"ttl": ttl_text(options.get("ttl")), "append_dim": options.get("append_dim")}
    write |= {flag: bool(options.get(flag)) for flag in ("overwrite", "assume_same")}

    def attempt() -> list[Json]:
        nonlocal may_commit
        drafts, may_commit = draft(batch), True
        return drafts

    try:
        stored, labels = session.write_dataset(write, attempt)
    except BaseException as cause:
        outcome = "may have committed" if may_commit else None
        try:
            with briefly():
                ended = session.call("DELETE", route("batches", batch, request_id=request_id()))
            outcome = "has committed" if ended["published"] else None
        except HaloclineError:
            pass  # The cluster drops the drafts by itself.
        finally:
            if outcome:
                cause.add_note(f"The write {outcome}; look at {name} before you repeat it.")
        raise
    return stored, labels
