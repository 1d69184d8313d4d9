"""TLS for each kind of client, and processes that lack the cluster's keys."""

import os
import ssl
import subprocess
import sys
import time
from pathlib import Path

import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from support import free_addresses, fresh

STOCK_XARRAY = "import sys, xarray; print(xarray.open_zarr(sys.argv[1])[sys.argv[2]].values)"


def secure(cluster: Cluster) -> str:
    return str(cluster.file["url"].replace("http:", "https:"))


def read_trusting(authority: Path, array: halocline.Array) -> str:
    """What a new Python prints, when it trusts this authority and has only the array's URL."""
    command = [sys.executable, "-c", STOCK_XARRAY, array.zarr_url(), array.name]
    env = os.environ | {"SSL_CERT_FILE": str(authority)}
    done = subprocess.run(command, env=env, capture_output=True, text=True, check=False)
    return done.stdout.strip() or done.stderr


def certificate(folder: Path, name: str) -> tuple[Path, Path]:
    """A self-signed RSA certificate for 127.0.0.1, and its key."""
    cert, key = folder / f"{name}.pem", folder / f"{name}.key"
    request = "req -x509 -newkey rsa:2048 -nodes -subj /CN=lab -addext subjectAltName=IP:127.0.0.1"
    command = ["openssl", *request.split(), "-out", str(cert), "-keyout", str(key)]
    subprocess.run(command, check=True, capture_output=True)
    return cert, key


def test_stock_xarray_reads_with_the_clusters_authority(cluster: Cluster, tmp_path: Path) -> None:
    client = halocline.connect(secure(cluster), token=cluster.file["token"])
    array, authority = client.put(fresh(), [1, 2]), tmp_path / "ca.pem"
    authority.write_text(cluster.run("ca").stdout)
    assert read_trusting(authority, array) == "[1 2]"
    options = {"ssl": ssl.create_default_context(cadata=client.ca_pem())}
    opened = xr.open_zarr(array.zarr_url(), storage_options=options)
    assert opened[array.name].values.tolist() == [1, 2]


def test_the_operators_certificate_is_for_other_programs(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    (cert, key), (_, other_key) = certificate(tmp_path, "lab"), certificate(tmp_path, "other")
    with started(tmp_path / "cluster", "--tls-cert", cert, "--tls-key", key) as cluster:
        monkeypatch.setenv("HALOCLINE_TOKEN", cluster.file["token"])
        array, own = halocline.connect(secure(cluster)).put("sst", [1, 2]), tmp_path / "ca.pem"
        own.write_text(cluster.run("ca", "--cluster", secure(cluster)).stdout)
        assert read_trusting(cert, array) == "[1 2]"
        assert "CERTIFICATE_VERIFY_FAILED" in read_trusting(own, array)

        keys = next(cluster.dir.rglob("secrets.json")).parent
        node = ("node", "--dir", tmp_path / "extra", "--secrets", keys, "--listen", "127.0.0.1:1")
        for files, cause in [
            ((cert, other_key), "is not the key"),
            ((key, key), "has no PEM certificate"),
            ((cert, cert), "has no unencrypted PEM private key"),
            ((tmp_path / "none", key), "cannot read"),
        ]:
            flags = ("--tls-cert", files[0], "--tls-key", files[1])
            assert cause in cluster.run(*node, *flags, check=False).stderr


def test_a_node_without_the_clusters_keys_cannot_join(cluster: Cluster, tmp_path: Path) -> None:
    (address,) = free_addresses(1)
    seed, keys = cluster.file["url"].removeprefix("http://"), tmp_path / "keys"
    node = ["node", "--dir", tmp_path / "node", "--secrets", keys, "--listen", address]
    node += ["--join", seed]
    assert "secrets.json is missing" in cluster.run(*node, check=False).stderr

    token = cluster.run("init", "--dir", keys).stdout.split()[-1]
    log = tmp_path / "log"
    with log.open("w") as errors:
        binary = cluster.run("--version").args[0]
        stranger = subprocess.Popen([binary, *map(str, node)], stderr=errors)
    try:
        for _ in range(1200):
            if "another cluster's keys" in log.read_text():
                break
            time.sleep(0.1)
        assert "another cluster's keys" in log.read_text()
        assert len(halocline.connect(cluster.dir).status()["nodes"]) == 5
        assert "registered" not in log.read_text()
        for url in (cluster.file["url"], secure(cluster)):
            with pytest.raises(halocline.Unauthenticated):
                halocline.connect(url, token=token)
    finally:
        stranger.kill()
        stranger.wait()
