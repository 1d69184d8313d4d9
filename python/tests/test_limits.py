"""The stated limits, and names that would be dangerous if they were taken for anything but text."""

import re
import socket
from contextlib import ExitStack
from pathlib import Path
from typing import Any
from urllib.parse import quote, urlsplit

import numpy as np
import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from secure import tls_connection
from support import fresh
from test_http import Http

AWKWARD = [
    "a b..",
    "%2e%2e%2f",
    "$(true)`true`;",
    "'\"<script>&amp;",
    "x=1 user=admin",
    "é\u202e😀",
]


@pytest.fixture
def http(cluster: Cluster) -> Http:
    return Http(cluster.file["url"], cluster.file["token"])


@pytest.mark.parametrize(
    ("change", "cause"),
    [
        ({"output": "n" * 201}, "1 to 200 bytes"),
        ({"output": "../up"}, "may not contain"),
        ({"output": "a\r\nSet-Cookie: b"}, "may not contain"),
        ({"request_id": "r" * 201}, "200"),
        ({"dims": ["d" * 201]}, "200"),
        ({"dims": list("abcdefghi"), "shape": [1] * 9}, "8"),
        ({"shape": [2**40 + 1]}, "1099511627776"),
        ({"dims": ["x", "y"], "shape": [2**40] * 2}, "PiB|pebibyte"),
    ],
)
def test_an_array_past_a_limit_is_refused(http: Http, change: dict[str, Any], cause: str) -> None:
    request = {"request_id": fresh(), "output": fresh(), "dims": ["x"], "shape": [1]}
    status, failure = http("POST", "/v1/generate", request | change)
    assert status == 400
    assert re.search(cause, failure["message"]), failure


@pytest.mark.parametrize(
    ("names", "dims", "cause"),
    [
        (list(map(str, range(1025))), [], "at most 1024 coordinates"),
        (["c" * 201], [], "at most 200 bytes"),
        (["c"], ["x", "x"], "each of its dimensions once"),
    ],
)
def test_coordinates_are_limited(http: Http, names: list[str], dims: list[str], cause: str) -> None:
    labels = {"coords": [{"name": name, "dims": dims, "text": ["a"]} for name in names]}
    request = {"request_id": fresh(), "output": fresh(), "dims": ["x"], "shape": [1]}
    _, failure = http("POST", "/v1/uploads", request | {"dtype": "bool", "labels": labels})
    assert cause in failure["message"]


def test_a_long_body_is_refused_before_it_is_sent(http: Http) -> None:
    for path in ("/v1/jobs", "/v1/generate", "/v1/uploads", "/v1/tokens"):
        connection = tls_connection(http.url)
        headers = {"Authorization": f"Bearer {http.token}", "Content-Length": str(1 << 40)}
        connection.request("POST", path, headers=headers)
        assert b"past the limit" in connection.getresponse().read()
        connection.close()
    assert http("GET", "/v1/arrays?after=" + "a" * (1 << 16))[0] == 414
    assert http("POST", "/v1/plan", '{"steps": ' + "[" * 100_000)[0] == 400


def test_chunks_are_not_counted(client: halocline.Client) -> None:
    ones = xr.DataArray(np.ones((1000, 1000), np.float32), dims=["time", "x"])
    array = client.put(fresh(), ones, chunks={"time": 1, "x": 1})
    assert array.cumsum("time").submit(fresh()).result().read()[-1].tolist() == [1000] * 1000


@pytest.mark.usefixtures("many_open_files")
def test_5000_readers_of_one_url_may_all_connect_before_any_asks(client: halocline.Client) -> None:
    array = client.put(fresh(), [1])
    url = urlsplit(array.zarr_url())
    with ExitStack() as stack:
        address = (url.hostname, url.port or 0)
        readers = [stack.enter_context(socket.create_connection(address)) for _ in range(5000)]
        for reader in readers:
            reader.sendall(f"GET {url.path}/{array.name}/c/0 HTTP/1.1\r\n\r\n".encode())
        assert {reader.recv(15) for reader in readers} == {b"HTTP/1.1 200 OK"}


def test_a_user_who_calls_too_fast_is_told_to_wait_and_the_clients_do(tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--request-rate", 5) as cluster:
        token = halocline.connect(cluster.dir).create_token("ann")
        ann = halocline.connect(cluster.file["url"], token)
        url = ann.put("sst", [1]).zarr_url()

        def flood(token: str) -> Any:
            http = Http(cluster.file["url"], token)
            answers = (http("GET", "/v1/jobs") for _ in range(10_000))
            return next(answer for status, answer in answers if status == 429)

        assert "limit of 5 requests a second" in flood(token)["message"]
        # Other users, and the readers of this user's URLs, go on.
        assert Http(cluster.file["url"], cluster.file["token"]).ok("GET", "/v1/jobs")
        reader, path = Http(cluster.file["url"], None), url[url.index("/zarr/") :]
        assert {reader("GET", f"{path}/sst/c/0")[0] for _ in range(200)} == {200}

        flood(token)
        assert ann["sst"].zarr_url().startswith(cluster.file["url"])
        with pytest.MonkeyPatch.context() as patch:
            patch.setenv("HALOCLINE_TOKEN", token)
            flood(token)
            made = cluster.run("url", "sst", "--cluster", cluster.file["url"]).stdout
            assert made.startswith(cluster.file["url"])


@pytest.mark.parametrize("text", AWKWARD)
def test_names_stay_text(cluster: Cluster, client: halocline.Client, http: Http, text: str) -> None:
    name, note = fresh() + text, f"{text}\r\nforged line\x1b[2J"
    attrs = {note: note, "long": "x" * 100_000}
    user = halocline.connect(cluster.dir, client.create_token(name))
    array = user.put(name, xr.DataArray([1.0, 2.0], dims=[name + "d"], attrs=attrs))
    assert client[name].cumsum(name + "d").submit(name + "2").result().read().tolist() == [1, 3]
    assert http.ok("GET", f"/v1/arrays/{quote(name, safe='')}")["attrs"] == attrs
    assert "<script>" not in array._repr_html_()
    shown = cluster.run("info", name).stdout
    assert "\x1b" not in shown
    assert not re.search("^forged", shown, re.MULTILINE)
    assert http("DELETE", f"/v1/arrays/{quote(note, safe='')}?request_id={fresh()}")[0] != 200

    assert not [path for path in cluster.dir.rglob("*") if name[:13] in path.name]
    logs = "".join(path.read_text() for path in cluster.dir.rglob("*.log"))
    assert "\x1b" not in logs
    assert not re.search("^forged", logs, re.MULTILINE)
