"""Requests with awkward values put into them. Each is answered, and no node stops."""

import base64
import copy
import json
import os
import random
from typing import Any
from urllib.parse import urlencode

import numpy as np

import halocline
from conftest import Cluster
from support import fresh, sea
from test_http import Http

#: Set it higher for a longer search.
ROUNDS = int(os.environ.get("HALOCLINE_SPOILED", "25"))

NUMBERS = [0, 1, -1, 2, 7, 1025, 16384, 2**32, 2**40, 2**63 - 1, -(2**63), 2**64 - 1, 0.5, 1e308]
TEXTS = ["", "time", "lat", "x", "nan", "é", "bool", "uint64", "0:0", "0:1,0:1", "9:1,0:1,0:1"]
TEXTS += [
    f"0:{2**64 - 1},0:1,0:1",
    "time.month",
    "auto",
    "days since 1-1-1",
    "AAAA",
    "sum",
    "1e99D",
    "\x7f" * 15_000,
    f"{2**64 - 1}s 1000ms",
    "9" * 400,
]
#: Values of no type that any field expects, at and past the limit on nesting.
STRANGERS = [json.loads("[" * depth + "]" * depth) for depth in (1, 114, 125, 200)] + [None, {}]


def spoil(draw: random.Random, value: Any) -> Any:
    """The same, but for one part of it."""
    value = copy.copy(value)
    if isinstance(value, dict | list) and value:
        key: Any = draw.choice(list(value) if isinstance(value, dict) else range(len(value)))
        way = draw.randrange(10)
        if way == 0:
            del value[key]
        elif way == 1 and isinstance(value, list):
            value.append(value[key])
        else:
            value[key] = spoil(draw, value[key])
        return value
    if draw.random() < 0.1:
        return draw.choice(STRANGERS)
    return draw.choice(TEXTS) if isinstance(value, str) else draw.choice(NUMBERS)


def requests(name: str) -> list[tuple[str, str, dict[str, Any]]]:
    """Sound requests about an array of (time, lat, lon): a method, a path, and what is spoiled."""
    array, box = f"/v1/arrays/{name}", {"version": 1, "box": "0:9,1:5,2:6"}
    new = {"dims": ["time", "lat", "lon"], "shape": [2, 8, 12], "chunks": [1, 4, 4]}
    days = base64.b64encode(np.array([9000.0, 9001.0]).tobytes()).decode()
    time = {"name": "time", "dims": ["time"], "dtype": "float64", "data": days}
    coords = [time | {"attrs": {"units": "days since 2000-01-01"}}]
    upload = new | {"dtype": "float32", "labels": {"coords": coords}}
    steps = [
        {"op": "cumsum", "dim": "time", "dtype": "float64", "by": "time.month"},
        {"op": "ffill", "dim": "time", "limit": 2},
        {"op": "smooth", "dims": ["lat", "lon"], "passes": 2, "center_weight": 2},
        {"op": "rolling", "dim": "time", "window": 3, "fold": "mean", "min_periods": 1},
        {"op": "shift", "dim": "lon", "by": 1, "fill_value": 0},
        {"op": "sum", "dims": ["lat"], "min_count": 1},
        {"op": "power", "other": 2},
        {"op": "assign_attrs", "attrs": {"note": "text", "table": [1]}},
        {"op": "rename", "names": {"lat": "y"}},
    ]
    select = {"op": "isel", "ranges": {"time": {"start": 1, "stop": 9}, "lat": {"stop": 5}}}
    return [
        ("GET", f"{array}/cells", box),
        ("GET", f"{array}/parts", box),
        ("GET", f"{array}/map.png", box | {"x": "lon", "y": "lat", "size": 9, "min": 0, "max": 9}),
        ("GET", f"{array}/history", box | {"along": "time"}),
        ("GET", f"{array}/versions", {"after": 0}),
        ("GET", "/v1/jobs", {"limit": 3}),
        ("POST", "/v1/generate", new | {"seed": 1}),
        ("POST", "/v1/generate", new | {"ttl": "1d", "output": "other", "request_id": "same"}),
        ("POST", "/v1/imports", {"sources": ["file:///a.nc"], "variable": "a", "ttl": "1d"}),
        ("POST", "/v1/uploads", upload),
        ("POST", "/v1/uploads", upload | {"output": name, "append_dim": "time"}),
        (
            "POST",
            "/v1/uploads",
            new | {"dtype": "float32", "output": name, "region": {"time": [1, 3]}},
        ),
        *(("POST", "/v1/jobs", {"source": name, "steps": [select, step]}) for step in steps),
    ]


def test_no_request_stops_a_node(own_cluster: Cluster) -> None:
    client = halocline.connect(own_cluster.dir)
    name = client.put(fresh(), sea(40, 8, 12), chunks={"time": 7, "lat": 4}).name
    nodes = [Http(node["url"], own_cluster.file["token"]) for node in own_cluster.file["nodes"]]
    statuses = []
    for number, (method, path, sound) in enumerate(requests(name) * ROUNDS):
        draw = random.Random(number)
        spoiled, http = spoil(draw, sound), draw.choice(nodes)
        spoiled = spoil(draw, spoiled) if spoiled and draw.random() < 0.3 else spoiled
        print(number, path, str(spoiled)[:500])
        if method == "GET":
            status, answer = http(method, f"{path}?{urlencode(spoiled)}")
        else:
            wait = "" if "uploads" in path else "?wait=1"
            order = {"request_id": fresh(), "output": fresh()}
            status, answer = http(method, path + wait, order | spoiled)
            if status == 200:
                job = answer.get("job", answer)["id"]
                for view in "", "/bricks", "/explain":
                    draw.choice(nodes).ok("GET", f"/v1/jobs/{job}{view}")
                client.cancel(job)
        # This cluster has no location to import from.
        denied = [403] if path == "/v1/imports" else []
        assert status in (200, 400, 404, 409, 410, 507, *denied), answer
        statuses.append(status)
    assert 0.1 < statuses.count(200) / len(statuses) < 0.9
    for command in "ls", "jobs":
        own_cluster.run(command)
    assert [node("GET", "/v1/health")[0] for node in nodes] == [200] * 5
