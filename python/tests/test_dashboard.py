"""The dashboard, in a real browser."""

import itertools
import os
import re
import shutil
import signal
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any
from urllib.parse import quote

import numpy as np
import pytest
import xarray as xr
from PIL import Image
from playwright.sync_api import Browser, Locator, Page, Route, expect, sync_playwright

import halocline
from conftest import BRICK_BYTES, Cluster, started
from support import fresh, sea
from test_http import Http
from test_impostors import impostor
from test_monitoring import long_job

expect.set_options(timeout=60_000)


@pytest.fixture(scope="module")
def browser(chromium: str) -> Iterator[Browser]:
    with sync_playwright() as playwright:
        yield playwright.chromium.launch(executable_path=chromium)


@pytest.fixture
def page(browser: Browser) -> Iterator[Page]:
    """A tab, which must not throw, break its policy, ask another host or put a token in a URL."""
    page = browser.new_page(viewport={"width": 1360, "height": 1400}, ignore_https_errors=True)
    faults: list[str] = []
    urls: list[str] = []
    page.on("pageerror", lambda error: faults.append(error.message))
    page.on("console", lambda line: faults.append(line.text))
    page.on("request", lambda request: urls.append(request.url))
    yield page
    origin = page.evaluate("location.origin")
    assert not [url for url in [*urls, page.url] if "hc1_" in url or f"{origin}/" not in url]
    assert not [fault for fault in faults if not fault.startswith("Failed to load resource")]
    page.close()


def visit(page: Page, cluster: Cluster, place: str = "", node: int = -1) -> None:
    """Opens a page, and signs in with a link."""
    url = cluster.file["nodes"][node]["url"]
    page.goto(f"{url}/#/{place}")
    page.goto(Http(url, cluster.file["token"]).ok("POST", "/v1/sessions")["dashboard"])


def paste(page: Page, token: str) -> None:
    page.get_by_label("Token").fill(token)
    page.keyboard.press("Enter")


def card(page: Page, title: str) -> Locator:
    heading = page.get_by_role("heading", name=title, exact=True)
    return page.locator(".card, .tile").filter(has=heading)


def point(area: Locator, across: float, down: float) -> tuple[float, float]:
    box = area.bounding_box()
    assert box
    return box["x"] + across * box["width"], box["y"] + down * box["height"]


def test_only_a_good_token_signs_in(page: Page, cluster: Cluster, client: halocline.Client) -> None:
    user = fresh()
    with halocline.connect(cluster.file["url"], token=client.create_token(user)) as theirs:
        theirs.put(fresh(), sea())
    response = page.goto(cluster.file["url"].replace("http:", "https:"))
    assert response
    assert "default-src 'none'" in response.headers["content-security-policy"]
    paste(page, cluster.file["token"] + "x")
    expect(page.locator(".notice")).to_contain_text("token")
    paste(page, cluster.file["token"])
    expect(card(page, "Cluster")).to_contain_text("5 of 5 nodes up")
    expect(card(page, "Losses tolerable")).to_contain_text("2 nodes")
    expect(card(page, "Repair")).to_contain_text("Settled")
    expect(card(page, "Space by user")).to_contain_text(re.compile(rf"{user}[\d.]+ [KM]iB"))
    page.reload()
    page.get_by_role("button", name="Sign out").click()
    expect(page.get_by_label("Token")).to_be_visible()
    assert page.evaluate("sessionStorage.length + localStorage.length + document.cookie") == "0"


def test_without_tls_a_link_signs_in_and_no_token_is_asked_for(
    page: Page, cluster: Cluster
) -> None:
    link = cluster.run("dashboard").stdout.strip()
    page.goto(link)
    expect(card(page, "Cluster")).to_contain_text("5 of 5 nodes up")
    assert link.split("=")[1] not in page.url
    page.get_by_role("button", name="Sign out").click()
    expect(card(page, "Sign in")).to_contain_text("halocline dashboard")
    expect(page.locator("input")).to_have_count(0)


def test_a_tab_keeps_no_token_that_plain_http_was_allowed_for(page: Page, tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--plain-http") as cluster:
        page.goto(cluster.file["url"])
        paste(page, cluster.file["token"])
        expect(card(page, "Cluster")).to_contain_text("5 of 5 nodes up")
        (kept,) = page.evaluate("Object.values(sessionStorage)")
        assert kept.startswith("hcs_")


def test_an_array_can_be_explored(page: Page, cluster: Cluster, client: halocline.Client) -> None:
    time, lat, lon = np.ogrid[:90, :40, :60]
    name = client.put(fresh(), sea().copy(data=10_000 * time + 100 * lat + lon)).name
    visit(page, cluster, "arrays")
    page.get_by_label("Name or user").fill(name)
    page.get_by_role("link", name=name).click()
    area, readout = page.locator(".map"), card(page, "Map").locator(".readout")
    expect(card(page, "Map")).to_contain_text("2007-02-28")

    page.get_by_role("slider", name="time").fill("10")
    expect(card(page, "Map")).to_contain_text("2006-12-11")
    page.mouse.click(*point(area, 31.5 / 60, 17.5 / 40))
    expect(readout).to_have_text("101731 degClat 10, lon 186")
    expect(card(page, "History")).to_contain_text("lat 10 degrees_north, lon 186")
    page.mouse.click(*point(page.locator(".history"), 44.5 / 90, 0.5))
    expect(card(page, "History").locator(".readout")).to_contain_text("441731 degC")
    expect(page.get_by_role("slider", name="time")).to_have_value("44")

    page.mouse.move(*point(area, 10.5 / 60, 5.5 / 40))
    page.mouse.down()
    page.mouse.move(*point(area, 29.5 / 60, 14.5 / 40))
    page.mouse.up()
    expect(readout).to_contain_text("440510 degC to 441429 degC")
    page.mouse.move(0, 0)
    page.reload()
    expect(readout).to_contain_text("440510 degC to 441429 degC")
    expect(card(page, "History")).to_contain_text("lat 10 degrees_north, lon 186")
    page.get_by_label("Up").select_option("time")
    expect(page.get_by_role("slider", name="lat")).to_have_value("17")
    expect(readout).to_contain_text("1710 degC to 891729 degC")
    with page.expect_download() as download:
        page.get_by_role("button", name="PNG").click()
    assert Image.open(download.value.path()).format == "PNG"
    page.go_back()
    expect(page.get_by_label("Name or user")).to_have_value(name)


def test_back_leaves_the_jobs_of_a_user(page: Page, cluster: Cluster) -> None:
    visit(page, cluster)
    page.get_by_role("link", name="All jobs").click()
    page.get_by_label("User").press_sequentially("nobody")
    page.go_back()
    expect(card(page, "Cluster")).to_contain_text("nodes up")


def test_a_late_map_does_not_undo_a_drag(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    visit(page, cluster, f"array?name={client.put(fresh(), sea()).name}")
    slider = page.get_by_role("slider", name="time")
    expect(slider).to_have_value("89")
    held: list[Route] = []
    page.route("**/map?*", lambda route: held.append(route), times=1)  # noqa: PLW0108 - no builtin will do.
    with page.expect_request("**/map?*"):
        slider.fill("3")
    page.mouse.move(*point(slider, 0.5, 0.5))
    page.mouse.down()
    dragged = slider.input_value()
    held[0].continue_()
    expect(page).to_have_url(re.compile("at=3%2C"))
    assert slider.input_value() == dragged != "3"


def test_a_page_says_that_its_first_answer_is_late(page: Page, cluster: Cluster) -> None:
    page.route("**/v1/arrays/late", lambda _: None)
    visit(page, cluster, "array?name=late")
    expect(page.get_by_role("alert")).to_have_text("The cluster is slow to answer.")


def test_names_and_attributes_stay_text(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    text = f'<u id="{fresh()}">\'&amp;?#%41'
    attrs = {"units": text, "long_name": text, text: text}
    data = xr.DataArray(np.eye(2), {text: [text, "b"]}, (text, "x"), attrs=attrs)
    with halocline.connect(cluster.file["url"], token=client.create_token(text)) as theirs:
        theirs.put(text, data)
    visit(page, cluster)
    expect(card(page, "Recent jobs")).to_contain_text(text)
    page.get_by_role("table").get_by_role("link", name=text).click()
    for title in ("Map", "History", "Array", "Attributes"):
        expect(card(page, title)).to_contain_text(text)
    assert page.locator("u").count() == 0
    page.goto(f"{page.url.split('#')[0]}#/jobs?user={quote(text)}")
    page.get_by_role("table").get_by_role("link").first.click()
    expect(card(page, "Record")).to_contain_text(text)
    assert page.locator("u").count() == 0


def test_a_job_is_followed_to_its_end(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    with long_job(client) as job:
        visit(page, cluster)
        expect(card(page, "Running")).to_contain_text(re.compile(r"\d+ computing"))
        page.get_by_role("link", name=f"Job {job.id}").click()
        expect(card(page, "Bricks")).to_contain_text(re.compile(r"\d+ queued.*\d+ computing"))
        drawn = "it => new Set(new Uint32Array(it.getContext('2d').getImageData(0, 0, it.width, it.height).data.buffer)).has(0xffe07d2b)"  # noqa: E501
        assert page.get_by_role("img", name="The bricks by phase").evaluate(drawn)
        expect(card(page, "Where the time went")).to_contain_text("the median node")
    expect(page.get_by_role("heading", level=1)).to_contain_text("cancelled")


def test_a_failed_job_and_a_lost_node_are_shown(page: Page, tmp_path: Path) -> None:
    with started(tmp_path / "cluster", "--brick-bytes", BRICK_BYTES) as cluster:
        http = Http(cluster.file["url"], cluster.file["token"])
        shape = {"dims": ["time", "lat", "lon"], "shape": [32, 64, 64], "chunks": [8, 16, 16]}
        made = http.ok("POST", "/v1/generate?wait=60", {"request_id": "1", "output": "a"} | shape)
        for shard in list(cluster.dir.rglob(f"{made['id']}.0.0")):
            shutil.rmtree(shard)
        steps = [{"op": "cumsum", "dim": "time"}]
        request = {"request_id": "2", "source": "a", "output": "b", "steps": steps}
        job = http.ok("POST", "/v1/jobs?wait=60", request)
        boxes = job["unfinished"]
        chunks = sum(int(np.diff(box).prod()) for box in boxes)
        assert 0 < chunks < 64

        visit(page, cluster, f"job?id={job['id']}", node=0)
        failure = card(page, "Failure")
        expect(failure).to_contain_text(job["error"]["message"])
        expect(failure).to_contain_text(f"{chunks} unfinished chunks of 64")
        expect(failure).to_contain_text(", ".join(f"{a}:{b}" for a, b in boxes[0]))
        expect(card(page, "Bricks")).to_contain_text(re.compile(r"\d+ done\d+ failed"))

        lost = cluster.file["nodes"][-1]
        os.kill(lost["pid"], signal.SIGKILL)
        page.get_by_role("link", name="Overview").click()
        expect(card(page, "Cluster")).to_contain_text("4 of 5 nodes up")
        expect(card(page, "Repair")).to_contain_text("to mend")
        page.get_by_role("link", name="All nodes").click()
        address = lost["url"].removeprefix("http://")
        expect(page.locator("tbody tr").first).to_contain_text(f"{address}silent")
    expect(page.get_by_role("alert")).to_contain_text("this node does not answer")


def test_long_lists_are_shown_in_part(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    user, status = fresh(), client.status()
    http = Http(cluster.file["url"], client.create_token(user))
    request = {"output": fresh(), "dims": ["time"], "shape": [1]}
    for number in range(52):
        http.ok("POST", "/v1/generate?wait=60", request | {"request_id": str(number)})
    visit(page, cluster, f"jobs?user={user}")
    expect(page.locator("tbody tr")).to_have_count(50)
    page.get_by_role("link", name="Older").click()
    expect(page.locator("tbody tr")).to_have_count(2)

    (one, *_) = http.ok("GET", "/v1/arrays")["arrays"]
    arrays = {"arrays": [one | {"name": f"a{i}"} for i in range(150)], "next": None}
    page.route("**/v1/arrays", lambda route: route.fulfill(json=arrays))
    page.get_by_role("link", name="Arrays").click()
    expect(page.locator("tbody tr")).to_have_count(100)
    page.get_by_role("button", name="Show more").click()
    expect(page.locator("tbody tr")).to_have_count(150)

    many = [{"url": f"https://n{i}:7400", "id": f"{i:x}", "alive": i != 777} for i in range(1000)]
    status["nodes"] = [status["nodes"][0] | node for node in many]
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    page.get_by_role("link", name="Nodes").click()
    expect(page.locator(".grid a")).to_have_count(1000)
    expect(page.locator("tbody tr")).to_have_count(100)
    expect(page.locator("tbody tr").first).to_contain_text("n777:7400silent")
    page.get_by_label("Address, id or state").fill("n999:")
    expect(page.locator("tbody tr")).to_have_count(1)


def test_an_open_tab_gives_an_impostor_nothing_that_works(page: Page, own_cluster: Cluster) -> None:
    first, token = own_cluster.file["nodes"][0], own_cluster.file["token"]
    visit(page, own_cluster, node=0)
    expect(card(page, "Cluster")).to_contain_text("5 of 5 nodes up")
    (kept,) = page.evaluate("Object.values(sessionStorage)")
    assert Http(first["url"], kept)("POST", "/v1/tokens", {"user": "eve"})[0] == 403

    os.kill(first["pid"], signal.SIGKILL)
    tries = itertools.count()
    with impostor(first["url"], b"[") as heard:
        while b"Bearer" not in b"".join(heard):
            assert next(tries) < 600
            page.wait_for_timeout(100)
    assert kept.encode() in b"".join(heard)
    assert token[-64:].encode() not in b"".join(heard)
    own_cluster.run("up")
    nodes = own_cluster.file["nodes"]
    assert {Http(node["url"], kept)("GET", "/v1/jobs")[0] for node in nodes} == {401}
    expect(card(page, "Sign in")).to_contain_text("halocline dashboard")
    expect(page.locator(".notice")).to_contain_text("Your session has ended")


@pytest.mark.parametrize("fault", ["paused", "dead", "voters dead"])
def test_nothing_stays_green_without_a_fresh_answer(
    page: Page, own_cluster: Cluster, fault: str
) -> None:
    pids = [node["pid"] for node in own_cluster.file["nodes"]]
    visit(page, own_cluster, node=0)
    expect(card(page, "Cluster")).to_contain_text("Healthy")
    for pid in pids[1:4] if fault == "voters dead" else pids[:1]:
        os.kill(pid, signal.SIGSTOP if fault == "paused" else signal.SIGKILL)
    try:
        expect(card(page, "Cluster")).to_contain_text("Unknown")
        assert page.locator(".good, .serving").count() == 0
    finally:
        if fault == "paused":
            os.kill(pids[0], signal.SIGCONT)


def test_a_cluster_that_is_not_healthy_is_not_called_so(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    status = client.status() | {"healthy": False}
    page.route("**/v1/status", lambda route: route.fulfill(json=status))
    visit(page, cluster)
    expect(card(page, "Cluster")).to_contain_text("Degraded")


def test_a_user_leads_to_the_arrays_that_they_own(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    user, handed, later = fresh(), fresh(), fresh()
    client.create_token(user)
    for name in (handed, f"{user}_annual"):
        client.put(name, sea())
    client.set_owner(handed, user)
    visit(page, cluster)
    card(page, "Space by user").get_by_role("link", name=user).click()
    names = page.locator("tbody tr td:first-child")
    expect(names).to_have_text([handed])
    client.put(later, [1.0])
    client.set_owner(later, user)
    expect(names).to_have_text([later, handed])


def test_a_job_that_failed_early_shows_no_stage_and_both_sources(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    a, b = (client.put(fresh(), sea(), chunks={"time": length}) for length in (10, 7))
    job = ((a.astype(int) + 1).cumsum("time") + b.cumsum("time")).submit(fresh())
    with pytest.raises(halocline.JobFailed):
        job.result()
    visit(page, cluster, f"job?id={job.id}")
    expect(card(page, "Record")).to_contain_text(f"{a.name}@1, {b.name}@1")
    expect(card(page, "Bricks")).to_contain_text("The output, ")


def test_maps_are_drawn_the_right_way_round(cluster: Cluster, client: halocline.Client) -> None:
    coords = {"depth": ("depth", [0, -50, -100], {"positive": "up"}), "lon": [340, 350, 0, 10]}
    name = client.put(fresh(), xr.DataArray(np.ones((3, 4)), coords, ["depth", "lon"])).name
    http = Http(cluster.file["url"], cluster.file["token"])
    drawn = http.ok("GET", f"/v1/arrays/{name}/map?x=lon&y=depth")
    assert (drawn["x"]["indices"], drawn["y"]["indices"]) == ([0, 1, 2, 3], [0, 1, 2])


def test_figures_are_exact_or_called_a_sample(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    attrs, readout = {"units": "1", "id": 2**60 + 3}, card(page, "Map").locator(".readout")
    small = client.put(fresh(), xr.DataArray(np.array([[1, 2**60 + 1]]), attrs=attrs))
    visit(page, cluster, f"array?name={small.name}")
    expect(readout).to_contain_text(f"1 to {2**60 + 1}.")
    expect(card(page, "Attributes")).to_contain_text(str(2**60 + 3))
    long = client.put(fresh(), np.full((2, 40_000), 12345678, "float32"), dims=["x", "time"])
    page.goto(f"{page.url.partition('#')[0]}#/array?name={long.name}")
    expect(readout).to_contain_text("12345678 to 12345678 among the sampled cells")
    expect(card(page, "History")).to_contain_text("This is a sample")


def test_an_array_leads_to_its_jobs(page: Page, cluster: Cluster, client: halocline.Client) -> None:
    name, other = (client.put(fresh(), sea(2)).name for _ in range(2))
    client.put(name, sea(3), overwrite=True)
    visit(page, cluster, f"array?name={name}")
    page.get_by_role("link", name="those that wrote").click()
    expect(page.get_by_role("link", name=name)).to_have_count(2)
    expect(page.get_by_role("link", name=other)).to_have_count(0)


def test_removed_arrays_explain_a_user_s_space(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    with halocline.connect(cluster.file["url"], client.create_token(user := fresh())) as theirs:
        theirs.delete(name := theirs.put(fresh(), sea(2)).name)
    visit(page, cluster, f"arrays?owner={user}")
    expect(page.locator("main")).to_contain_text(f"held by 1 removed array: {name}")


def test_a_history_breaks_at_a_gap_in_time(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    times = xr.date_range("2000", periods=4).append(xr.date_range("2018", periods=4))
    name = client.put(fresh(), sea(8).fillna(1).assign_coords(time=times)).name
    visit(page, cluster, f"array?name={name}")
    expect(card(page, "History")).to_contain_text("skips 1 gap in time, first after 2000-01-04")
    assert str(page.locator(".history path").get_attribute("d")).count("M") == 2


def test_a_dead_node_and_an_open_upload_are_called_so(page: Page, cluster: Cluster) -> None:
    def with_a_dead_node(route: Route) -> None:
        dead = {"id": "1", "url": "http://gone:7400", "trouble": None, "has_last_copy": False}
        route.fulfill(json=route.fetch().json() | {"dead_nodes": [dead]})

    api = Http(cluster.file["url"], cluster.file["token"])
    cells = {"dims": ["x"], "shape": [4], "dtype": "int8", "labels": {"attrs": {}, "coords": []}}
    job = api.ok("POST", "/v1/uploads", {"request_id": fresh(), "output": fresh(), **cells})["job"]
    page.route("**/v1/status", with_a_dead_node)
    visit(page, cluster)
    expect(page.locator(".tile.warn", has_text="Cluster")).to_contain_text("1 node dead")
    expect(card(page, "Running")).to_contain_text("waiting for its cells")
    api.ok("POST", f"/v1/jobs/{job['id']}/cancel")
    page.unroute_all(behavior="ignoreErrors")


def test_a_dataset_shows_its_variables_and_no_cells(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    client.put(name := fresh(), xr.Dataset({"sst": sea(2), "salt": sea(2)}))
    client.put(f"{name}.sst", sea(3), overwrite=True)
    visit(page, cluster, f"arrays?find={name}")
    expect(page.locator("tbody tr", has_text="2 variables")).to_contain_text("dataset")
    page.get_by_role("link", name=name, exact=True).click()
    expect(card(page, "Variables").get_by_role("link")).to_have_text(["sst@2", "salt@1"])
    expect(page.locator("main")).not_to_contain_text("uint8")
    client.delete(f"{name}.sst")
    page.reload()
    expect(card(page, "Variables")).to_contain_text("sst has been removed")
    page.get_by_role("link", name="salt@1").click()
    expect(card(page, "Map")).to_contain_text("degC")


def test_health_is_unknown_five_seconds_after_the_last_answer(page: Page, cluster: Cluster) -> None:
    page.clock.install(time=0)
    page.clock.pause_at(1)
    visit(page, cluster)
    expect(card(page, "Cluster")).to_contain_text("nodes up")
    page.route("**/v1/status", lambda _: None)
    page.clock.run_for(5100)
    expect(card(page, "Cluster")).to_contain_text("Unknown")


def test_a_shared_link_leads_back_to_its_page(
    page: Page, cluster: Cluster, monkeypatch: pytest.MonkeyPatch
) -> None:
    page.goto(f"{cluster.file['nodes'][-1]['url']}/#/nodes")
    words = page.locator("code", has_text="--cluster").inner_text().split()[1:]
    monkeypatch.setenv("HALOCLINE_TOKEN", cluster.file["token"])
    page.goto(cluster.run(*words).stdout.strip())
    expect(page.get_by_label("Address, id or state")).to_be_visible()


def test_a_reload_keeps_every_choice(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    name = client.put(fresh(), sea(3)).name
    visit(page, cluster, "nodes")
    for place, label, choice in [
        ("nodes", "Address, id or state", "serving"),
        ("arrays", "Order", "largest"),
        (f"array?name={name}&x=none&min=9&max=1", "Min", "0"),
        (f"array?name={name}", "Along", "lat"),
    ]:
        page.goto(f"{page.url.partition('#')[0]}#/{place}")
        control = page.get_by_label(label, exact=True)
        if label in ("Order", "Along"):
            control.select_option(choice)
        else:
            control.fill(choice)
            control.press("Enter")
        expect(page).to_have_url(re.compile(f"={choice}(&|$)"))
        page.reload()
        expect(control).to_have_value(choice)


def test_jobs_are_found_by_part_of_a_name(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    with halocline.connect(cluster.file["url"], client.create_token(user := fresh())) as theirs:
        name = theirs.put(fresh(), sea(2)).name
    visit(page, cluster, "jobs")
    page.get_by_label("User").press_sequentially(user[2:])
    page.keyboard.press("Tab")
    page.keyboard.type(name[1:-1].upper())
    page.keyboard.press("Enter")
    expect(page.locator("tbody tr")).to_have_count(1)
    page.reload()
    expect(page.get_by_label("Output")).to_have_value(name[1:-1].upper())
    expect(page.locator("tbody tr")).to_contain_text([name])


def test_an_ended_job_says_nothing_untrue(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    with long_job(client) as job:
        pass
    visit(page, cluster, f"job?id={job.id}")
    expect(card(page, "Bricks")).to_contain_text("unfinished")
    with halocline.connect(cluster.file["url"], client.create_token(user := fresh())) as theirs:
        (theirs.put(name := fresh(), sea(2)).cumsum("time")).compute()
    page.goto(f"{page.url.partition('#')[0]}#/jobs?user={user}")
    expect(page.locator("tbody tr")).to_contain_text(["unnamed", name])
    expect(page.locator("tbody tr").first.get_by_role("link")).to_have_count(1)
    page.locator("tbody tr").last.get_by_role("link").first.click()
    expect(card(page, "Record")).to_contain_text("Submitted")
    expect(card(page, "Record")).not_to_contain_text(re.compile(r"Written0 B"))


def answer(page: Page, pattern: str, change: Callable[[Any], Any]) -> None:
    """Changes the cluster's answers to the page."""
    page.route(pattern, lambda route: route.fulfill(json=change(route.fetch().json())))


def test_a_job_with_parity_shows_how_far_it_has_come(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    def partial(bricks: Any) -> Any:
        progress = bricks["progress"] | {"bricks_done": 3, "bricks_total": 4}
        return bricks | {"phases": "p" * len(bricks["phases"]), "progress": progress}

    with long_job(client) as job:
        answer(page, f"**/v1/jobs/{job.id}/bricks", partial)
        visit(page, cluster, f"job?id={job.id}")
        expect(card(page, "Bricks")).to_contain_text("75%")
        page.unroute_all(behavior="ignoreErrors")


def test_queued_jobs_show_their_place_and_hide_no_running_job(page: Page, tmp_path: Path) -> None:
    with (
        started(tmp_path / "cluster", "--threads", 1) as cluster,
        halocline.connect(cluster.dir) as client,
    ):
        plan: halocline.Plan = client.put(fresh(), np.ones((64, 256, 256), "f4"), dims=list("tyx"))
        for _ in range(6):
            plan = plan.smooth(["y", "x"], passes=1024)
        jobs: list[halocline.Job] = []
        while len(jobs) < 3 or not jobs[-3].progress["place"]:
            jobs.append((plan + len(jobs)).submit(fresh()))
        visit(page, cluster, f"job?id={jobs[-1].id}")
        expect(card(page, "Bricks")).to_contain_text(re.compile(r"number \d+ in the queue"))
        page.get_by_role("link", name="Overview").click()
        expect(card(page, "Running").locator(".meter")).to_have_count(3)


def test_a_failed_disk_is_named(page: Page, cluster: Cluster) -> None:
    def with_a_failed_disk(status: Any) -> Any:
        status["nodes"][2]["failed_disks"] = [{"dir": "/mnt/b", "fault": "it cannot be written"}]
        return status

    answer(page, "**/v1/status", with_a_failed_disk)
    visit(page, cluster)
    page.get_by_role("link", name="1 failed disk").click()
    expect(card(page, "Nodes")).to_contain_text("without its disk /mnt/b: it cannot be written")
    expect(page.locator("tbody tr").first).to_contain_text("disk-failed")
    page.unroute_all(behavior="ignoreErrors")


def test_a_link_to_an_array_keeps_its_version(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    name = client.put(fresh(), sea(2)).name
    visit(page, cluster, f"array?name={name}")
    expect(card(page, "Map")).to_contain_text("degC")
    client.put(name, sea(3), overwrite=True)
    page.reload()
    expect(page.get_by_role("heading", level=1)).to_contain_text(f"{name}@1")
    page.get_by_role("link", name="Arrays").click()
    page.get_by_label("Name or user").fill(name)
    expect(page.get_by_role("link", name=name)).to_have_attribute("href", re.compile("version=2"))


@pytest.mark.parametrize(("step", "top"), [(1e10, "4.3e10"), (-1e-2, "2.3e10")])
def test_a_historys_levels_are_shown_whole(
    page: Page, cluster: Cluster, client: halocline.Client, step: float, top: str
) -> None:
    series = xr.DataArray(2.3e10 + step * np.arange(3), dims="time").expand_dims(y=2, x=2)
    visit(page, cluster, f"array?name={client.put(fresh(), series.transpose('time', ...)).name}")
    page.locator(".map").click()
    levels = card(page, "History").locator(".down span")
    expect(levels.last).to_have_text(top)
    assert levels.evaluate_all("all => all.every(it => it.scrollWidth <= it.clientWidth)")


def test_jobs_are_found_as_one_types_and_a_draft_has_no_link(
    page: Page, cluster: Cluster, client: halocline.Client
) -> None:
    source, name = client.put(fresh(), sea(2)), fresh()
    steps = [{"op": "cumsum", "dim": "time"}]
    request = {"request_id": name, "source": source.name, "output": f"{name}.a", "steps": steps}
    api = Http(cluster.file["url"], cluster.file["token"])
    assert api.ok("POST", "/v1/jobs?wait=60", request | {"batch": name})["draft"]
    visit(page, cluster, "jobs")
    page.get_by_label("Output").press_sequentially(name)
    expect(page.locator("tbody tr")).to_contain_text([f"{name}.a"])
    expect(page.locator("tbody tr")).to_have_count(1)
    expect(page.locator("tbody tr").get_by_role("link")).to_have_count(1)
