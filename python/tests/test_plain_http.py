"""Plain HTTP carries no secret that is of use to whatever takes a stopped node's port."""

import json
import ssl
from collections.abc import Iterator
from contextlib import closing
from http.client import HTTPConnection
from pathlib import Path
from urllib.parse import urlsplit

import pytest
import xarray as xr

import halocline
from conftest import Cluster
from support import fresh
from test_http import Http
from test_impostors import impostor


def plain(url: str, token: str | None = None, method: str = "GET") -> tuple[int, str]:
    """The status and text of the answer without TLS, whatever the URL's scheme."""
    target = urlsplit(url)
    with closing(HTTPConnection(target.netloc)) as connection:
        headers = {"Authorization": f"Bearer {token}"} if token else {}
        connection.request(method, target.path, headers=headers)
        response = connection.getresponse()
        return response.status, response.read().decode()


def over_tls(cluster: Cluster, url: str) -> list[int]:
    """What each node answers to a Zarr URL's secret."""
    path = f"{urlsplit(url).path}/zarr.json"
    return [Http(node["url"], None)("GET", path)[0] for node in cluster.file["nodes"]]


@pytest.fixture
def lone(tmp_path: Path) -> Iterator[Cluster]:
    """A cluster of one node, which is stopped to begin with."""
    cluster = Cluster(tmp_path / "cluster")
    try:
        cluster.run("up", "--nodes", 1, "--copies", 1)
        cluster.run("down")
        yield cluster
    finally:
        cluster.run("down", check=False)


def test_no_route_takes_a_token_without_tls(cluster: Cluster) -> None:
    node, token = cluster.file["url"], cluster.file["token"]
    paths = json.loads(plain(f"{node}/v1/openapi.json")[1])["paths"]
    private = [
        (method.upper(), path.replace("{", "").replace("}", ""))
        for path, methods in paths.items()
        for method, operation in methods.items()
        if "security" not in operation
    ]
    assert {("GET", "/metrics"), ("POST", "/v1/sessions"), ("POST", "/v1/recovery")} < set(private)
    for method, path in private:
        status, answer = plain(f"{node}{path}", token, method)
        assert (status, "https://" in answer, "--plain-http" in answer) == (403, True, True), path
    assert plain(f"{node}/v1/health")[0] == plain(f"{node}/ca.pem")[0] == 200


def test_the_flag_allows_it_until_it_is_taken_back(lone: Cluster) -> None:
    def status_after(*flags: str) -> int:
        lone.run("down")
        lone.run("up", *flags)
        return plain(f"{lone.file['url']}/v1/status", lone.file["token"])[0]

    assert [status_after("--plain-http"), status_after()] == [200, 200]
    lasting = halocline.connect(lone.dir).put("sst", [1]).zarr_url(https=True)
    assert plain(f"{lasting}/zarr.json")[0] == 200
    assert status_after("--plain-http=false") == 403


def test_the_variable_allows_it_for_one_start(
    lone: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    for value, status in [("1", 200), ("", 403), ("0", 403)]:
        monkeypatch.setenv("HALOCLINE_PLAIN_HTTP", value)
        lone.run("up")
        assert plain(f"{lone.file['url']}/v1/status", lone.file["token"])[0] == status
        lone.run("down")
    monkeypatch.setenv("HALOCLINE_PLAIN_HTTP", "never")
    assert "set it to 1" in lone.run("up", check=False).stderr


def test_a_plain_url_ends_with_its_node_and_an_https_url_lasts(own_cluster: Cluster) -> None:
    node, token = own_cluster.file["url"], own_cluster.file["token"]
    sst = halocline.connect(own_cluster.dir).put("sst", [1, 2])
    reply = Http(node, token).ok("POST", "/v1/arrays/sst/url")
    brief = [sst.zarr_url(), own_cluster.run("url", "sst").stdout.strip(), reply["url"]]
    lasting = [
        sst.zarr_url(https=True),
        own_cluster.run("url", "sst", "--https").stdout.strip(),
        node.replace("http:", "https:") + reply["path"],
    ]
    for url in brief:
        assert xr.open_zarr(url)["sst"].values.tolist() == [1, 2]
        assert sorted(over_tls(own_cluster, url)) == [200, 410, 410, 410, 410]

    own_cluster.run("down")
    for url in brief:
        with impostor(url) as heard:
            plain(f"{url}/zarr.json")
        assert urlsplit(url).path.encode() in b"".join(heard)
    own_cluster.run("up")

    for url in brief:
        status, answer = plain(f"{url}/zarr.json")
        assert (status, "--https" in answer) == (410, True)
        assert over_tls(own_cluster, url) == [410] * 5
    trust = {"ssl": ssl.create_default_context(cadata=own_cluster.run("ca").stdout)}
    for url in lasting:
        assert xr.open_zarr(url, storage_options=trust)["sst"].values.tolist() == [1, 2]
        assert over_tls(own_cluster, url) == [200] * 5
        status, answer = plain(f"{url}/zarr.json")
        assert (status, "https://" in answer) == (403, True)


def test_a_url_follows_the_way_that_the_cluster_was_named(
    cluster: Cluster, client: halocline.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    name, port = client.put(fresh(), [1]).name, urlsplit(cluster.file["url"]).port
    monkeypatch.setenv("HALOCLINE_TOKEN", cluster.file["token"])
    for named, origin, nodes in [
        (f"https://127.0.0.1:{port}", f"https://127.0.0.1:{port}/", 5),
        (f"http://localhost:{port}", f"http://127.0.0.1:{port}/", 1),
    ]:
        printed = cluster.run("url", name, "--cluster", named).stdout.strip()
        for url in (printed, halocline.connect(named)[name].zarr_url()):
            assert url.startswith(origin)
            assert over_tls(cluster, url).count(200) == nodes
