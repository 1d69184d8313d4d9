"""Keeps the machines in step, and gathers their measurements on the first."""

import json
import socket
import time
from typing import Any

#: How long a machine waits for the others to start.
START_SECONDS = 180


class Machines:
    def __init__(self, leader: str, rank: int, count: int) -> None:
        host, port = leader.rsplit(":", 1)
        self.rank, self.count = rank, count
        if rank == 0:
            with socket.create_server(("", int(port)), backlog=count) as server:
                server.settimeout(START_SECONDS)
                sockets = [server.accept()[0] for _ in range(count - 1)]
        else:
            sockets = [_connect(host, int(port))]
        self._links = [link.makefile("rw") for link in sockets]

    def meet(self, news: Any = None) -> list[Any]:
        """Waits for every machine. The first gets everyone's news, leaving out any that is None."""
        if self.rank != 0:
            print(json.dumps(news), file=self._links[0], flush=True)
            if not self._links[0].readline():
                raise SystemExit("the first machine has stopped")
            return []
        lines = [link.readline() for link in self._links]
        if not all(lines):
            raise SystemExit("another machine has stopped; see its output")
        for link in self._links:
            print(file=link, flush=True)
        return [it for it in (news, *map(json.loads, lines)) if it is not None]


def _connect(host: str, port: int) -> socket.socket:
    deadline = time.monotonic() + START_SECONDS
    while True:
        try:
            return socket.create_connection((host, port))
        except ConnectionRefusedError:
            if time.monotonic() > deadline:
                raise
            time.sleep(0.2)
