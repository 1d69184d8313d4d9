"""Connections for tests that write their own requests."""

import ssl
from http.client import HTTPSConnection
from urllib.parse import urlsplit

_ANY_NODE = ssl.SSLContext(ssl.PROTOCOL_TLS_CLIENT)
_ANY_NODE.check_hostname = False
_ANY_NODE.verify_mode = ssl.CERT_NONE


def tls_connection(url: str, timeout: float | None = None) -> HTTPSConnection:
    """TLS to a test's own node, whatever the URL's scheme. `test_tls.py` checks certificates."""
    return HTTPSConnection(urlsplit(url).netloc, timeout=timeout, context=_ANY_NODE)
