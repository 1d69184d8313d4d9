"""A client that is light enough to have thousands of: one connection, and no retries."""

import asyncio
import json
import statistics
from typing import Any, Self
from urllib.parse import urlsplit

from .lab import Lab, fresh


class Caller:
    def __init__(self, token: str, reader: asyncio.StreamReader, writer: asyncio.StreamWriter):
        self._token, self._reader, self._writer = token, reader, writer

    @classmethod
    async def crowd(cls, lab: Lab, count: int) -> list[Self]:
        """So many, dealt out over the nodes."""
        urls = [urlsplit(url) for url in lab.pids]
        places = (urls[index % len(urls)] for index in range(count))
        return [
            cls(lab.token, *await asyncio.open_connection(url.hostname, url.port, ssl=lab.trust))
            for url in places
        ]

    async def send(self, method: str, route: str, body: dict[str, Any] | None = None) -> bytes:
        data = "" if body is None else json.dumps({"request_id": fresh(), **body})
        self._writer.write(
            f"{method} /v1/{route} HTTP/1.1\r\nHost: lab\r\nAuthorization: Bearer {self._token}\r\n"
            f"Content-Length: {len(data)}\r\n\r\n{data}".encode()
        )
        head = (await self._reader.readuntil(b"\r\n\r\n")).lower()
        answer = await self._reader.readexactly(int(head.split(b"content-length:")[1].split()[0]))
        if head.split()[1] != b"200":
            raise RuntimeError(answer.decode())
        return answer

    async def job(self, route: str, **body: Any) -> Any:
        job = json.loads(await self.send("POST", f"{route}?wait=60", body))
        if job["state"] != "committed":
            raise RuntimeError(f"a job is {job['state']}: {job['error']}")
        return job

    def close(self) -> None:
        self._writer.close()


def spread(seconds: list[float]) -> str:
    cuts = [1000 * cut for cut in statistics.quantiles(seconds, n=100, method="inclusive")]
    return f"p50 {cuts[49]:.1f}, p95 {cuts[94]:.1f}, p99 {cuts[98]:.1f} ms of {len(seconds)}"
