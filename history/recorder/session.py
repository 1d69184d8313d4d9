"""A client of the HTTP API that retries through random nodes, and logs every attempt."""

import json
import random
import time
from collections.abc import Callable, Sequence
from dataclasses import dataclass, field, replace
from urllib.parse import urlencode

from history.log import NO_REPLY, Call, Json, Log
from history.recorder.wire import BROKEN, Wire

# The arguments that fill no place in the path go in the body of a POST, and else in the query.
_ROUTES = {
    "status": "GET /v1/status",
    "list": "GET /v1/arrays",
    "open": "GET /v1/arrays/{name}",
    "versions": "GET /v1/arrays/{name}/versions",
    "cells": "GET /v1/arrays/{name}/cells",
    "labels": "GET /v1/arrays/{name}/labels",
    "parts": "GET /v1/arrays/{name}/parts",
    "delete": "DELETE /v1/arrays/{name}",
    "verify": "POST /v1/arrays/{name}/verify?version={version}",
    "url": "POST /v1/arrays/{name}/url?version={version}",
    "zarr_group": "GET {path}/zarr.json",
    "zarr_chunk": "GET {path}/{name}/c/{key}",
    "submit": "POST /v1/jobs?wait={wait}",
    "generate": "POST /v1/generate?wait={wait}",
    "resubmit": "POST /v1/jobs/{id}/resubmit?wait={wait}",
    "import": "POST /v1/imports?wait={wait}",
    "export": "POST /v1/exports?wait={wait}",
    "upload": "POST /v1/uploads",
    "part": "PUT /v1/uploads/{id}/parts/{part}",
    "finish": "POST /v1/uploads/{id}/finish",
    "jobs": "GET /v1/jobs",
    "job": "GET /v1/jobs/{id}?wait={wait}",
    "cancel": "POST /v1/jobs/{id}/cancel",
    "usage": "GET /v1/arrays/{name}/usage",
    "restore": "POST /v1/arrays/{name}/restore",
    "ttl": "POST /v1/arrays/{name}/ttl",
    "chown": "POST /v1/arrays/{name}/owner",
    "prune": "POST /v1/prune",
    "dataset": "GET /v1/datasets/{name}",
    "publish": "POST /v1/datasets/{name}",
    "end_batch": "DELETE /v1/batches/{batch}",
    "contacts": "GET /v1/contacts",
    "token": "POST /v1/tokens",
    "revoke_tokens": "DELETE /v1/tokens",
    "revoke_urls": "DELETE /v1/urls",
    "can_stop": "GET /v1/nodes/{node}/can-stop",
    "drain": "POST /v1/nodes/{node}/drain",
    "undrain": "DELETE /v1/nodes/{node}/drain",
    "remove": "DELETE /v1/nodes/{node}",
}
_GIVES_CELLS = ("cells", "zarr_chunk")
_SHUN_SECONDS = 2.0
_REVOKE_SECONDS = 2.5


@dataclass
class Shared:
    """What the clients of one recording have in common."""

    wire: Wire
    log: Log
    observe: Callable[[Call], None]
    deadline: float
    """When clients stop retrying, by `now`."""
    quiet: bool = False
    epoch: float = field(default_factory=time.monotonic)
    silent_at: dict[str, float] = field(default_factory=dict)
    user: str = ""

    def now(self) -> float:
        return time.monotonic() - self.epoch

    def expired(self) -> bool:
        return self.now() > self.deadline


class Session:
    def __init__(self, shared: Shared, rng: random.Random) -> None:
        self.shared = shared
        self.rng = rng

    def call(self, op: str, args: Json, cells: bytes = b"", grace: float = 0) -> Call:
        """Repeats a request until its outcome is known, or the phase is over.

        Each attempt may take `grace` seconds more than is usual.
        """
        while True:
            call = self.attempt(op, args, cells, grace=grace)
            if not call.unknown or self.shared.expired():
                return call
            time.sleep(0.1)

    def await_end(self, job: Json) -> Json:
        """The job once it has ended, or as last seen when the phase is over."""
        while job["state"] == "running" and not self.shared.expired():
            seen = self.call("job", {"id": job["id"], "wait": 1}).job
            if seen is None:
                break
            job = seen
        return job

    def attempt(
        self,
        op: str,
        args: Json,
        cells: bytes = b"",
        hang_up: bool = False,
        among: Sequence[str] = (),
        at: str = "",
        grace: float = 0,
    ) -> Call:
        """Prefers the nodes `among`. It goes to `at` even if that node is silent."""
        shared, node = self.shared, at or self._pick_node(among)
        method, path, body = _encode(op, args, cells)
        # Under load, impatience is the point: a request that was given up on may still arrive.
        timeout = args.get("wait", 0) + (20 if shared.quiet else 3) + grace
        timeout += _REVOKE_SECONDS if op == "revoke_tokens" else 0
        call = Call(op, args, shared.now(), 0.0, node, shared.quiet, user=shared.user)
        call.cells = cells if op == "upload" else b""
        try:
            call.status, content = shared.wire.exchange(node, method, path, body, timeout, hang_up)
        except BROKEN as error:
            call.reply = "hung up on purpose" if hang_up else repr(error)
        else:
            if call.ok and op in _GIVES_CELLS:
                call.cells = content
            else:
                call.reply = _decode(content)
        call.end = shared.now()
        if call.status == NO_REPLY and not hang_up:
            shared.silent_at[node] = call.end
        shared.log.add(replace(call, reply=None) if op == "token" and call.ok else call)
        shared.observe(call)
        return call

    def _pick_node(self, among: Sequence[str]) -> str:
        shared = self.shared
        since = shared.now() - _SHUN_SECONDS
        heard = [url for url in shared.wire.urls if shared.silent_at.get(url, since) <= since]
        return self.rng.choice([url for url in heard if url in among] or heard or shared.wire.urls)


def _encode(op: str, args: Json, cells: bytes) -> tuple[str, str, bytes | None]:
    method, template = _ROUTES[op].split()
    path = template.format(**args)
    rest = {key: value for key, value in args.items() if f"{{{key}}}" not in template}
    if method == "POST":
        return method, path, json.dumps(rest).encode()
    if method == "PUT":
        return method, path, cells
    return method, f"{path}?{urlencode(rest)}" if rest else path, None


def _decode(content: bytes) -> object:
    try:
        return json.loads(content)
    except ValueError:
        return content.decode(errors="replace")
