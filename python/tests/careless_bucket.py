"""A mock of an S3 server on loopback, which ignores `If-None-Match` and can lose a write."""

import hashlib
import threading
from collections.abc import Callable, Iterator
from contextlib import contextmanager
from dataclasses import dataclass, field
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from urllib.parse import parse_qsl, unquote, urlsplit
from xml.sax.saxutils import escape

from storage import BUCKET


@dataclass
class Careless:
    """What the server holds, and how to reach it."""

    location: str = ""
    objects: dict[str, bytes] = field(default_factory=dict)
    #: The key of every write, in order.
    writes: list[str] = field(default_factory=list)
    #: Keys whose writes are acknowledged and not kept.
    forgotten: set[str] = field(default_factory=set)
    #: Called with the key of each read, before it is answered.
    before_read: Callable[[str], object] = lambda _: None
    #: The same for each write.
    before_write: Callable[[str], object] = lambda _: None
    #: Whether each listing says that it is cut short, with no way to the rest.
    cuts_listings: bool = False
    #: The number of reads that are still to be answered with `SlowDown`.
    slow_downs: int = 0
    #: The status and the code with which every request of a method is refused.
    refusals: dict[str, tuple[int, str]] = field(default_factory=dict)
    #: How a listing gives an object's ETag.
    listed_tag: str = "<ETag>{}</ETag>"
    #: The ETag of every object, whatever it holds.
    fixed_tag: str | None = None
    #: The second of a minute in which every object was last modified.
    modified: int = 0
    #: The status with which each request for a key is refused.
    refused_keys: dict[str, int] = field(default_factory=dict)
    #: Given a listing, it gives what is sent in its place.
    spoil_listing: Callable[[bytes], bytes] = lambda page: page

    def tag(self, contents: bytes) -> str:
        return self.fixed_tag or f'"{hashlib.sha256(contents).hexdigest()}"'

    def listing(self, prefix: str, delimiter: str | None) -> bytes:
        entries = set()
        for key, contents in list(self.objects.items()):
            if not key.startswith(prefix):
                continue
            name, slash, _ = key.removeprefix(prefix).partition("/")
            if delimiter and slash:
                folder = _as_xml(f"{prefix}{name}/")
                entries.add(f"<CommonPrefixes><Prefix>{folder}</Prefix></CommonPrefixes>")
            else:
                entries.add(
                    f"<Contents><Key>{_as_xml(key)}</Key><Size>{len(contents)}</Size>"
                    f"{self.listed_tag.format(self.tag(contents))}"
                    f"<LastModified>2020-01-01T00:00:{self.modified:02}Z</LastModified></Contents>"
                )
        end = "<IsTruncated>true</IsTruncated>" if self.cuts_listings else ""
        return f"<ListBucketResult>{''.join(sorted(entries))}{end}</ListBucketResult>".encode()


def _as_xml(key: str) -> str:
    return escape(key, {"\r": "&#13;"})


@contextmanager
def careless() -> Iterator[Careless]:
    """A server with one empty bucket, which is stopped afterwards."""
    state = Careless()

    class Handler(BaseHTTPRequestHandler):
        protocol_version = "HTTP/1.1"
        disable_nagle_algorithm = True

        @property
        def key(self) -> str:
            return unquote(urlsplit(self.path).path).removeprefix(f"/{BUCKET}/")

        def do_PUT(self) -> None:
            contents = self.rfile.read(int(self.headers["Content-Length"]))
            if self.refuse():
                return
            state.before_write(self.key)
            state.writes.append(self.key)
            if self.key not in state.forgotten:
                state.objects[self.key] = contents
            self.answer(200, b"", {"ETag": state.tag(contents)})

        def do_GET(self) -> None:
            if self.refuse():
                return
            query = dict(parse_qsl(urlsplit(self.path).query))
            state.before_read(self.key)
            contents = state.objects.get(self.key)
            if state.slow_downs > 0:
                state.slow_downs -= 1
                self.answer(503, b"<Error><Code>SlowDown</Code></Error>", {})
            elif "list-type" in query:
                page = state.listing(query.get("prefix", ""), query.get("delimiter"))
                self.answer(200, state.spoil_listing(page), {})
            elif status := state.refused_keys.get(self.key):
                self.answer(status, b"", {})
            elif contents is None:
                self.answer(404, b"", {})
            elif "Range" in self.headers:
                first, last = map(int, self.headers["Range"].removeprefix("bytes=").split("-"))
                span = {"Content-Range": f"bytes {first}-{last}/{len(contents)}"}
                self.answer(206, contents[first : last + 1], {"ETag": state.tag(contents)} | span)
            else:
                self.answer(200, contents, {"ETag": state.tag(contents)})

        def do_HEAD(self) -> None:
            self.do_GET()

        def refuse(self) -> bool:
            if refusal := state.refusals.get(self.command):
                status, code = refusal
                self.answer(status, f"<Error><Code>{code}</Code></Error>".encode(), {})
            return bool(refusal)

        def answer(self, status: int, body: bytes, headers: dict[str, str]) -> None:
            self.send_response(status)
            for name, value in (headers | {"Content-Length": str(len(body))}).items():
                self.send_header(name, value)
            self.send_header("Last-Modified", f"Wed, 01 Jan 2020 00:00:{state.modified:02} GMT")
            self.end_headers()
            if self.command != "HEAD":
                self.wfile.write(body)

        def log_message(self, format: str, *args: object) -> None:
            """Keeps the requests out of the tests' output."""

    with ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        state.location = (
            f'[[location]]\nurl = "s3://{BUCKET}"\nwrite = true\nanonymous = true\n'
            f'endpoint = "http://127.0.0.1:{server.server_address[1]}"\n'
        )
        threading.Thread(target=server.serve_forever).start()
        try:
            yield state
        finally:
            server.shutdown()
