"""Imports that run on the nodes."""

from collections.abc import Sequence

from ._session import Json, Session, route
from .errors import Invalid

#: The nodes read every file's header before they answer.
SURVEY_SECONDS = 24 * 3600.0


def start_import(
    session: Session, name: str, sources: str | Sequence[str], options: Json, request_id: str
) -> Json:
    """The record of the job, with this request id, that reads these URLs or patterns."""
    request = {"request_id": request_id, "output": name, "sources": urls(sources)} | options
    record: Json = session.call("POST", route("imports"), request, SURVEY_SECONDS)
    return record


def urls(sources: str | Sequence[str]) -> list[str]:
    listed = list(sources) if isinstance(sources, Sequence) else []
    listed = [sources] if isinstance(sources, str) else listed
    if not listed or not all(isinstance(url, str) and "://" in url for url in listed):
        raise Invalid(
            "give file:// or s3:// URLs that the nodes can read; "
            "for files that only this machine has, use `put` or `halocline import`"
        )
    return listed
