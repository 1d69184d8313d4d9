"""Programs that take a stopped node's port, and holders of the keys who sign for other sites."""

import json
import os
import pickle
import signal
import ssl
import stat
import subprocess
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.client import HTTPConnection
from pathlib import Path
from socketserver import BaseRequestHandler, ThreadingTCPServer
from urllib.parse import urlsplit

import numpy as np
import pytest

import halocline
from conftest import Cluster, started
from support import assert_same


@contextmanager
def impostor(url: str, answer: bytes = b"{}") -> Iterator[list[bytes]]:
    """A server on a dead node's port with one answer to everything. Gives all that it hears."""
    heard: list[bytes] = []

    class Handler(BaseRequestHandler):
        def handle(self) -> None:
            with suppress(OSError):
                heard.append(self.request.recv(1 << 16))
                head = b"HTTP/1.1 200 OK\r\nConnection: close\r\nContent-Length: %d\r\n\r\n"
                self.request.sendall(head % len(answer) + answer)

    class Server(ThreadingTCPServer):
        allow_reuse_address = daemon_threads = True

    deadline = time.monotonic() + 60
    while True:
        try:
            server = Server(("127.0.0.1", urlsplit(url).port or 0), Handler)
            break
        except OSError:
            # A node that has been killed takes a moment to exit.
            assert time.monotonic() < deadline
            time.sleep(0.01)
    with server:
        threading.Thread(target=server.serve_forever, args=[0.01]).start()
        try:
            yield heard
        finally:
            server.shutdown()


def public_certificate(cluster: Cluster) -> bytes:
    connection = HTTPConnection(urlsplit(cluster.file["url"]).netloc)
    connection.request("GET", "/ca.pem")
    return connection.getresponse().read()


def assert_no_token(heard: list[bytes], cluster: Cluster) -> None:
    assert heard
    assert cluster.file["token"][-64:].encode() not in b"".join(heard)
    assert b"authorization" not in b"".join(heard).lower()


@pytest.mark.parametrize("has_certificate", [False, True])
def test_the_command_line_sends_an_impostor_no_token(
    own_cluster: Cluster, has_certificate: bool
) -> None:
    answer = public_certificate(own_cluster) if has_certificate else b"{}"
    own_cluster.run("down")
    with impostor(own_cluster.file["url"], answer) as heard:
        keys = own_cluster.dir / "secrets"
        commands = (["ls"], ["token", "create", "bo", "--secrets", keys], ["up"])
        ls, rescue, up = (own_cluster.run(*it, check=False).stderr for it in commands)
    assert_no_token(heard, own_cluster)
    assert "no node answers" in ls
    assert "no node answers" in rescue
    assert "cannot listen" in up


@pytest.mark.parametrize("has_certificate", [False, True])
def test_python_sends_an_impostor_no_token(own_cluster: Cluster, has_certificate: bool) -> None:
    answer = public_certificate(own_cluster) if has_certificate else b"{}"
    client = halocline.connect(own_cluster.file["url"], own_cluster.file["token"], timeout=1)
    array = client.put("sst", [1, 2])
    copy = pickle.loads(pickle.dumps(array))
    own_cluster.run("down")
    calls = [client.status, array.read, copy.read, lambda: halocline.connect(own_cluster.dir)]
    failures = []
    with impostor(own_cluster.file["url"], answer) as heard:
        for call in calls:
            try:
                call()
            except Exception as failure:
                failures.append(type(failure))
    assert_no_token(heard, own_cluster)
    assert failures == [halocline.Unavailable] * len(calls)


def test_clients_read_round_an_impostor_at_a_learnt_address(own_cluster: Cluster) -> None:
    first, *others = own_cluster.file["nodes"]
    clients = [halocline.connect(first["url"], own_cluster.file["token"]) for _ in range(8)]
    values = np.arange(3_000_000)
    clients[0].put("counts", values)
    for node in (first, others[0]):
        os.kill(node["pid"], signal.SIGKILL)
    with impostor(first["url"]) as heard, impostor(others[0]["url"]) as also_heard:
        for client in clients:
            assert_same(client["counts"].read(), values)
    assert_no_token(heard + also_heard, own_cluster)


def test_a_client_passes_over_another_clusters_node(own_cluster: Cluster, cluster: Cluster) -> None:
    urls = f"{cluster.file['url']},{own_cluster.file['url']}"
    with pytest.MonkeyPatch.context() as patch:
        patch.setenv("HALOCLINE_TOKEN", own_cluster.file["token"])
        status = json.loads(own_cluster.run("status", "--json", "--cluster", urls).stdout)
        assert own_cluster.file["url"] in {node["url"] for node in status["nodes"]}
        alone = own_cluster.run("ls", "--cluster", cluster.file["url"], check=False)
        assert "the token is not from the cluster" in alone.stderr
        assert own_cluster.file["url"] in repr(halocline.connect(urls))


def test_other_users_cannot_read_a_nodes_files(tmp_path: Path) -> None:
    made_by_hand = tmp_path / "cluster" / "node0"
    made_by_hand.mkdir(parents=True)
    made_by_hand.chmod(0o755)
    with started(made_by_hand.parent) as cluster:
        modes = {path.name: stat.S_IMODE(path.stat().st_mode) for path in cluster.dir.iterdir()}
    assert {name for name, mode in modes.items() if mode & 0o077 and ".pid" not in name} == set()


def signed_for(site: str, cluster: Cluster, folder: Path) -> ssl.SSLContext:
    """A server's settings, with a certificate for any site that the cluster's keys have signed."""
    secrets = json.loads((cluster.dir / "secrets" / "secrets.json").read_text())
    (folder / "ca.pem").write_text(secrets["ca_certificate"])
    (folder / "ca.key").write_text(secrets["ca_key"])
    kind = "IP" if site[0].isdigit() else "DNS"
    request = "req -x509 -newkey rsa:2048 -nodes -subj /O=site -CA ca.pem -CAkey ca.key"
    request += f" -addext subjectAltName={kind}:{site} -addext basicConstraints=CA:false"
    command = ["openssl", *request.split(), "-out", "site.pem", "-keyout", "site.key"]
    subprocess.run(command, cwd=folder, check=True, capture_output=True)
    chain = folder / "site.pem"
    chain.write_text(chain.read_text() + secrets["ca_certificate"])
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER)
    context.load_cert_chain(chain, folder / "site.key")
    return context


def shake_hands(client: ssl.SSLContext, server: ssl.SSLContext, site: str) -> None:
    """A handshake in memory, which raises if the client does not accept the server as `site`."""
    up, down = ssl.MemoryBIO(), ssl.MemoryBIO()
    caller = client.wrap_bio(down, up, server_hostname=site)
    for end in (caller, server.wrap_bio(up, down, server_side=True)):
        with suppress(ssl.SSLWantReadError):
            end.do_handshake()
    caller.do_handshake()


def test_the_certificate_for_browsers_is_good_for_no_other_site(
    cluster: Cluster, client: halocline.Client, tmp_path: Path
) -> None:
    for pem in (cluster.run("ca").stdout, client.ca_pem()):
        browser = ssl.create_default_context(cadata=pem)
        for own in ("127.0.0.1", "localhost"):
            shake_hands(browser, signed_for(own, cluster, tmp_path), own)
        for site in ("bank.example", "bank.localhost", "192.0.2.1"):
            with pytest.raises(ssl.SSLCertVerificationError, match="subtree violation"):
                shake_hands(browser, signed_for(site, cluster, tmp_path), site)
