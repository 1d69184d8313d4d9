"""Stored datasets. The variable `sst` of the dataset `sea` is the ordinary array `sea.sst`.

The array `sea` is the dataset's *record*, as `crates/client/src/datasets.rs` describes it.
"""

import re
from collections.abc import Iterable

import numpy as np

from ._session import Json, Session, route
from ._space import Ttl, ttl_text
from ._upload import Source, upload
from .errors import Conflict, Gone, Invalid, NotFound

#: The dimension of a record.
VARIABLES = "halocline:variables"


def is_record(stored: Json) -> bool:
    return list(stored["dims"]) == [VARIABLES]


def read_record(session: Session, stored: Json) -> tuple[list[str], Json]:
    """The names of a dataset's variables, and its own labels."""
    name = stored["name"]
    if not is_record(stored):
        raise Invalid(f'{name} is an array, and not a dataset; use client["{name}"]')
    target = route("arrays", name, "labels", version=stored["version"])
    labels = session.call("GET", target)
    (names,) = (it["text"] for it in labels["coords"] if it["name"] == VARIABLES)
    return names, labels | {"coords": [it for it in labels["coords"] if not it["dims"]]}


def put_record(
    session: Session, name: str, names: list[str], labels: Json, ttl: Ttl | None, overwrite: bool
) -> None:
    from .job import Job  # noqa: PLC0415 - a job's result is an array, and so imports plans.

    listed = {"name": VARIABLES, "dims": [VARIABLES], "text": names, "attrs": {}}
    labels = labels | {"coords": [*labels["coords"], listed]}
    source = Source(np.zeros(len(names), "u1"), [VARIABLES], labels=labels, ttl=ttl_text(ttl))
    source.placing = {"overwrite": bool(overwrite)}
    Job(session, upload(session, name, source)).result()


def check_writable(
    session: Session, name: str, variables: Iterable[str], overwrite: bool, appends: bool = False
) -> None:
    """Refuses, before anything is written, a name that is bad, taken, or for an append absent."""
    for array in [name, *(f"{name}.{it}" for it in variables)]:
        if re.search(r"[/\\@]", array):
            raise Invalid(f"name {array!r} may not contain /, \\ or @")
        try:
            session.call("GET", route("arrays", array))
        except (NotFound, Gone):
            if appends:
                raise
            continue
        if not (overwrite or appends):
            raise Conflict(f"{array} exists; give overwrite=True to replace it")
