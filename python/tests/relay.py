"""A TCP relay to one node, which loses replies when it is told to."""

import socket
import threading
from collections.abc import Callable
from contextlib import suppress


class Relay:
    """While `loses()` is true, it hangs up on a client in place of passing a reply on."""

    def __init__(self, url: str, loses: Callable[[], object]) -> None:
        self._port, self._loses = int(url.rpartition(":")[2]), loses
        self._server = socket.create_server(("127.0.0.1", 0))
        self.url = f"http://127.0.0.1:{self._server.getsockname()[1]}"
        threading.Thread(target=self._accept, daemon=True).start()

    def _accept(self) -> None:
        with suppress(OSError):
            while True:
                client = self._server.accept()[0]
                node = socket.create_connection(("127.0.0.1", self._port))
                for ends in [(client, node, False), (node, client, True)]:
                    threading.Thread(target=self._copy, args=ends, daemon=True).start()

    def _copy(self, source: socket.socket, sink: socket.socket, is_reply: bool) -> None:
        with suppress(OSError):
            while (data := source.recv(1 << 16)) and not (is_reply and self._loses()):
                sink.sendall(data)
        for end in (source, sink):
            with suppress(OSError):
                end.shutdown(socket.SHUT_RDWR)
