"""What a node that cannot reach the catalog tells whoever has a token."""

import os
import signal

import halocline
from conftest import Cluster
from test_http import Http


def test_a_scraper_learns_only_that_the_catalog_is_out_of_reach(own_cluster: Cluster) -> None:
    first, *others = own_cluster.file["nodes"]
    with halocline.connect(own_cluster.dir) as client:
        scraper = Http(first["url"], client.create_token("ann"))
    assert b"halocline_catalog_reachable 1" in scraper.ok("GET", "/metrics")
    # The others might revoke the token now, for all that this node can tell.
    for node in others:
        os.kill(node["pid"], signal.SIGKILL)
    lines = scraper.ok("GET", "/metrics").decode().splitlines()
    assert [line for line in lines if line[0] != "#"] == ["halocline_catalog_reachable 0"]
