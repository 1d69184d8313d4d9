"""One HTTP exchange with one node, over TLS that is pinned to the token's authority."""

import copy
import hashlib
import http.client
import ssl
from contextlib import closing
from urllib.parse import urlsplit

BROKEN = (OSError, http.client.HTTPException)


class Wire:
    def __init__(self, urls: list[str], token: str) -> None:
        self.urls = urls
        self._token = token
        self._trust: ssl.SSLContext | None = None

    def bearing(self, token: str) -> "Wire":
        other = copy.copy(self)
        other._token = token
        return other

    def exchange(
        self, node: str, method: str, path: str, body: bytes | None, timeout: float, hang_up: bool
    ) -> tuple[int, bytes]:
        """Gives the status and body, or raises one of `BROKEN`. `hang_up` loses the reply."""
        headers = {} if path.startswith("/zarr/") else {"Authorization": f"Bearer {self._token}"}
        with closing(self._connect(node, timeout)) as connection:
            connection.request(method, path, body, headers | {"User-Agent": "recorder"})
            if hang_up:
                # Long enough for the node to start on the request, and seldom to finish it.
                connection.sock.settimeout(0.02)
                connection.sock.recv(1)
                raise ConnectionAbortedError("hung up on purpose")
            response = connection.getresponse()
            return response.status, response.read()

    def _connect(self, node: str, timeout: float) -> http.client.HTTPConnection:
        url = urlsplit(node)
        self._trust = self._trust or self._fetch_authority(url.netloc, timeout)
        return http.client.HTTPSConnection(url.netloc, timeout=timeout, context=self._trust)

    def _fetch_authority(self, address: str, timeout: float) -> ssl.SSLContext:
        anyone = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
        anyone.check_hostname = False
        anyone.verify_mode = ssl.CERT_NONE
        with closing(http.client.HTTPSConnection(address, timeout=timeout, context=anyone)) as peer:
            peer.request("GET", "/ca.pem")
            authority = ssl.PEM_cert_to_DER_cert(peer.getresponse().read().decode())
        if hashlib.sha256(authority).hexdigest() != self._token.split("_")[1]:
            raise ValueError(f"{address} is not of the cluster that the token names")
        trust = ssl.create_default_context(cadata=authority)
        # The authority signs only this cluster's nodes, and any of them will do.
        trust.check_hostname = False
        return trust
