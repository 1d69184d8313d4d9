"""Over HTTP, in saved plans and on the command line, a field takes effect or is refused."""

import hmac
import json
from contextlib import closing
from pathlib import Path
from typing import Any
from uuid import uuid4

import pytest

import halocline
from conftest import Cluster
from secure import tls_connection
from support import fresh, sea
from test_http import Http


@pytest.fixture(scope="module")
def name(client: halocline.Client) -> str:
    return client.put(fresh(), sea(40, 4, 6)).name


@pytest.mark.parametrize(
    ("steps", "cause"),
    [
        ([{"op": "isel", "ranges": {"time": [3, 7]}}], "a start and a stop"),
        ([{"op": "sel", "ranges": {"lon": [6, 18]}}], "a start and a stop"),
        ([{"op": "sel", "ranges": {"lon": {"stop": 8}}, "method": "nearest"}], "single label"),
        ([{"op": "differentiate", "coord": "lon", "datetime_unit": "D"}], "datetime_unit"),
        ([{"op": "notnull"}, {"op": "sum", "by": "time.month", "min_count": 20}], "astype"),
        ([{"op": "notnull"}, {"op": "sum", "dims": ["lat", "lon"], "min_count": 25}], "astype"),
    ],
)
def test_a_step_that_would_be_ignored_or_misread(
    cluster: Cluster, name: str, tmp_path: Path, steps: list[Any], cause: str
) -> None:
    plan, path = {"source": name, "steps": steps}, tmp_path / "plan.json"
    status, answer = Http(cluster.file["url"], cluster.file["token"])("POST", "/v1/plan", plan)
    assert (status, cause in answer["message"]) == (400, True)
    path.write_text(json.dumps(plan))
    assert cause in cluster.run("run", path, fresh(), check=False).stderr


def test_only_an_earlier_client_is_refused_the_total_of_a_product(
    cluster: Cluster, name: str
) -> None:
    def submit(steps: list[Any], headers: dict[str, str], prefix: str = "") -> str:
        job = {"request_id": prefix + uuid4().hex, "source": name, "steps": steps}
        headers = headers | {"Authorization": f"Bearer {cluster.file['token']}"}
        with closing(tls_connection(cluster.file["url"])) as connection:
            connection.request("POST", "/v1/jobs", json.dumps(job), headers)
            with connection.getresponse() as response:
                return f"{response.status} {response.read().decode()}"

    total, product = {"op": "cumsum", "dim": "time"}, {"op": "multiply", "other": 31}
    typed = {"Content-Type": "application/json"}
    # These are the headers of releases 0.1.0 and 0.2.0.
    for earlier in [{}, typed | {"Accept": "*/*"}]:
        assert "upgrade the package" in submit([product, total], earlier)
        assert submit([total, product], earlier).startswith("200")
        assert submit([product, total], earlier | {"User-Agent": "curl"}).startswith("200")
    assert submit([product, total], typed).startswith("200")
    assert submit([product, total], {}, "heat-").startswith("200")


def test_a_min_count_that_integers_meet(client: halocline.Client, name: str) -> None:
    present, due = client[name].notnull(), sea(40, 4, 6).notnull()
    assert (present.sum(["lat", "lon"], 24).values == due.sum(["lat", "lon"])).all()
    months = present.groupby("time.month").sum(min_count=9)
    assert (months.values == due.groupby("time.month").sum()).all()


def rescue_token(cluster: Cluster) -> str:
    """The token that `halocline recover` derives from the cluster's keys."""
    secrets = json.loads((cluster.dir / "secrets" / "secrets.json").read_text())
    secret = hmac.digest(bytes.fromhex(secrets["signing_key"]), b"halocline rescue token", "sha256")
    return f"{cluster.file['token'].rpartition('_')[0]}_{secret.hex()}"


def test_every_route_refuses_a_field_that_it_lacks(cluster: Cluster) -> None:
    administrator = Http(cluster.file["url"], cluster.file["token"])
    rescuer = Http(cluster.file["url"], rescue_token(cluster))
    paths = administrator.ok("GET", "/v1/openapi.json")["paths"]
    private = [(m, p, it) for p in paths for m, it in paths[p].items() if "security" not in it]
    assert len(private) > 30
    for method, path, operation in private:
        http = rescuer if path.startswith("/v1/recovery") else administrator
        # Each path names something that does not exist, so that nothing can come of it.
        target = path.format(name=fresh(), batch=fresh(), id=10**9, part=0, node="127.0.0.1:1")
        status, answer = http(method.upper(), f"{target}?colour=red")
        assert status == 400, (method, path, answer)
        assert "colour" in answer["message"] or "no query" in answer["message"], (method, path)
        if "requestBody" not in operation:
            status, answer = http(method.upper(), target, {"colour": "red"})
            assert (status, "no body" in answer["message"]) == (400, True), (method, path)


@pytest.mark.parametrize(
    ("line", "cause"),
    [
        ("cummax {name} {output} --dim time --sel lon=1:8 --method nearest", "single label"),
        ("generate {output} --shape time=8,lat=4 --chunks time=2,time=4", "twice"),
        ("import none.nc {name} --region time=0:1,time=2:3", "twice"),
        ("down --cluster {tmp}/a --dir {tmp}/b", "different"),
        ("init --cluster {tmp}/a --dir {tmp}/b", "no --cluster"),
        ("up --port 1", "keep their ports"),
    ],
)
def test_a_flag_that_would_be_ignored(
    cluster: Cluster, name: str, tmp_path: Path, line: str, cause: str
) -> None:
    words = [it.format(name=name, output=fresh(), tmp=tmp_path) for it in line.split()]
    assert cause in cluster.run(*words, check=False).stderr
