"""A real S3-compatible server on loopback."""

import os
import re
import secrets
import select
import socket
import socketserver
import struct
import subprocess
import threading
import time
from collections.abc import Callable, Iterator
from contextlib import AbstractContextManager, contextmanager, suppress
from dataclasses import dataclass, replace
from pathlib import Path

from minio import Minio

from support import free_addresses

BUCKET = "sea"


@dataclass(frozen=True)
class Storage:
    """A running server with one bucket, and the keys to it."""

    address: str
    key_id: str
    secret: str

    @property
    def client(self) -> Minio:
        return Minio(self.address, access_key=self.key_id, secret_key=self.secret, secure=False)

    def location(self, prefix: str, *, write: bool = False, secret: str | None = None) -> str:
        """An entry for the nodes' list of locations."""
        return (
            f'[[location]]\nurl = "s3://{BUCKET}/{prefix}"\nwrite = {str(write).lower()}\n'
            f'endpoint = "http://{self.address}"\naccess_key_id = "{self.key_id}"\n'
            f'secret_access_key = "{secret or self.secret}"\n'
        )

    def upload(self, folder: Path, prefix: str) -> None:
        client = self.client
        for path in filter(Path.is_file, folder.rglob("*")):
            client.fput_object(BUCKET, f"{prefix}/{path.relative_to(folder)}", str(path))

    def download(self, prefix: str, folder: Path) -> None:
        client = self.client
        for found in client.list_objects(BUCKET, f"{prefix}/", recursive=True):
            key = str(found.object_name)
            client.fget_object(BUCKET, key, str(folder / Path(key).relative_to(prefix)))


@contextmanager
def serving(binary: str, folder: Path) -> Iterator[Storage]:
    """A server that keeps its data in `folder`, and is stopped afterwards."""
    (address,) = free_addresses(1)
    storage = Storage(address, secrets.token_hex(8), secrets.token_hex(20))
    keys = {"MINIO_ROOT_USER": storage.key_id, "MINIO_ROOT_PASSWORD": storage.secret}
    # It must call nobody, and listen nowhere else.
    quiet = {"MINIO_UPDATE": "off", "MINIO_BROWSER": "off", "HOME": str(folder)}
    # By these, scripts/within ends it if the test cannot.
    marks = {name: "1" for name in os.environ if name.startswith("STARTED_WITHIN_")}
    command = [binary, "server", "--quiet", "--address", address, str(folder / "data")]
    with subprocess.Popen(command, env=keys | quiet | marks) as server:
        try:
            while not _listens(address):
                assert server.poll() is None, "minio did not start"
                time.sleep(0.05)
            storage.client.make_bucket(BUCKET)
            yield storage
        finally:
            server.kill()


@contextmanager
def resetting(storage: Storage, resets: list[bytes]) -> Iterator[Storage]:
    """The same server, behind a relay that resets the first write. `resets` gets its request."""

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            host, port = storage.address.split(":")
            with socket.create_connection((host, int(port))) as far, suppress(ConnectionError):
                while True:
                    source = select.select([self.request, far], [], [])[0][0]
                    data = source.recv(1 << 16)
                    if data.startswith(b"PUT") and not resets:
                        resets.append(data)
                        source.setsockopt(
                            socket.SOL_SOCKET, socket.SO_LINGER, struct.pack("ii", 1, 0)
                        )
                        source.close()
                        return
                    if not data:
                        return
                    (self.request if source is far else far).sendall(data)

    with _relayed(storage, Relay) as relayed:
        yield relayed


@contextmanager
def failing(storage: Storage, part: str, refused: list[bytes]) -> Iterator[Storage]:
    """The same server, behind a relay that answers 503 to each read of a key with `part` in it."""

    def answer(request: bytes) -> bytes | None:
        if not (request.startswith(b"GET") and part.encode() in request):
            return None
        refused.append(request)
        return b"HTTP/1.1 503 Slow Down\r\ncontent-length: 0\r\n\r\n"

    with _watched(storage, answer) as relayed:
        yield relayed


class Gate:
    """Holds some requests back, so that a test can act in the middle of some work."""

    def __init__(self) -> None:
        self._stops: Callable[[bytes], object] = lambda _: False
        self._reached, self._opened = threading.Event(), threading.Event()

    @contextmanager
    def shut(self, pattern: bytes, when: Callable[[], bool] = lambda: True) -> Iterator[None]:
        """Until the block ends, holds each request whose first line matches."""
        self._reached, self._opened = threading.Event(), threading.Event()
        self._stops = lambda request: re.match(pattern, request) and when()
        try:
            yield
        finally:
            self._stops = lambda _: False
            self._opened.set()

    def wait_for_a_request(self) -> None:
        assert self._reached.wait(300), "no request came to the gate"

    def admit(self, request: bytes) -> None:
        if self._stops(request):
            self._reached.set()
            self._opened.wait()


def gated(storage: Storage, gate: Gate) -> AbstractContextManager[Storage]:
    """The same server, behind a gate."""
    return _watched(storage, gate.admit)


@contextmanager
def _watched(storage: Storage, answer: Callable[[bytes], bytes | None]) -> Iterator[Storage]:
    """Shows each request's first line to `answer`, which may reply in the server's place."""

    class Relay(socketserver.BaseRequestHandler):
        def handle(self) -> None:
            host, port = storage.address.split(":")
            with socket.create_connection((host, int(port))) as far, suppress(ConnectionError):
                while True:
                    source = select.select([self.request, far], [], [])[0][0]
                    data = source.recv(1 << 16)
                    if not data:
                        return
                    if reply := answer(data.split(b"\r\n")[0]):
                        source.sendall(reply)
                    else:
                        (self.request if source is far else far).sendall(data)

    with _relayed(storage, Relay) as relayed:
        yield relayed


@contextmanager
def _relayed(storage: Storage, handler: type[socketserver.BaseRequestHandler]) -> Iterator[Storage]:
    with socketserver.ThreadingTCPServer(("127.0.0.1", 0), handler) as relay:
        relay.daemon_threads = True
        threading.Thread(target=relay.serve_forever).start()
        try:
            yield replace(storage, address=f"127.0.0.1:{relay.server_address[1]}")
        finally:
            relay.shutdown()


def _listens(address: str) -> bool:
    host, port = address.split(":")
    with socket.socket() as probe:
        return probe.connect_ex((host, int(port))) == 0
