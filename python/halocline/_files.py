"""Imports and exports that run on the nodes."""

import json
from collections.abc import Sequence

from ._session import Json, Session, _encode, request_id, route
from .errors import Invalid

#: The nodes read every file's header before they answer.
SURVEY_SECONDS = 24 * 3600.0
POLL_SECONDS = 5.0


def start_import(session: Session, name: str, sources: str | Sequence[str], options: Json) -> Json:
    """The record of a new job that reads these URLs or patterns."""
    listed = list(sources) if isinstance(sources, Sequence) else []
    listed = [sources] if isinstance(sources, str) else listed
    if not listed or not all(isinstance(url, str) and "://" in url for url in listed):
        raise Invalid(
            "give file:// or s3:// URLs that the nodes can read; "
            "for files that only this machine has, use `put` or `halocline import`"
        )
    request = {"request_id": request_id(), "output": name, "sources": listed} | options
    record: Json = session.call("POST", route("imports"), request, SURVEY_SECONDS)
    return record


def export(session: Session, name: str, version: int, url: str) -> None:
    """Asks after an export until it is finished, at the node that is running it."""
    request = _encode({"source": name, "version": version, "url": url})
    target, nodes = route("exports", wait=POLL_SECONDS), list[str]()
    while not (news := session.send("POST", target, request, json.load, prefer=nodes))["finished"]:
        nodes = [news["node"]]
