"""Tokens and Zarr URLs: who sees them, and how they end."""

import json
import ssl
from pathlib import Path

import pytest
import xarray as xr

import halocline
from conftest import Cluster, started
from support import fresh
from test_http import Http


def statuses(cluster: Cluster, token: str | None, path: str) -> set[int]:
    """What the nodes answer."""
    return {Http(node["url"], token)("GET", path)[0] for node in cluster.file["nodes"]}


def chunk(url: str, name: str) -> str:
    return f"{url[url.index('/zarr/') :]}/{name}/c/0"


def test_a_revoked_token_and_its_urls_end_on_every_node(
    cluster: Cluster, client: halocline.Client
) -> None:
    user, name = fresh(), client.put(fresh(), [1, 2]).name
    lost = json.loads(cluster.run("token", "create", user, "--json").stdout)
    tokens = [lost["token"], client.create_token(user)]
    urls = [halocline.connect(cluster.dir, token)[name].zarr_url(https=True) for token in tokens]
    listed = cluster.run("token", "ls", "--user", user).stdout
    assert lost["id"] in listed
    assert listed.count(user) == 2
    assert statuses(cluster, tokens[0], "/v1/arrays") == {200}

    assert "Revoked 1 token" in cluster.run("token", "revoke", lost["id"]).stdout
    for path in ("/v1/arrays", "/metrics"):
        assert [statuses(cluster, token, path) for token in tokens] == [{401}, {200}]
    assert [statuses(cluster, None, chunk(url, name)) for url in urls] == [{410}, {200}]
    with pytest.raises(halocline.Unauthenticated, match="revoked"):
        halocline.connect(cluster.dir, tokens[0])
    assert len(client.revoke_tokens(user=user)) == 1
    assert statuses(cluster, tokens[1], "/v1/arrays") == {401}
    assert client.tokens(user) == client.urls(user=user) == []


def test_a_user_sees_and_revokes_only_their_own(cluster: Cluster, client: halocline.Client) -> None:
    user, array = fresh(), client.put(fresh(), [1])
    own, theirs = (
        halocline.connect(cluster.dir, client.create_token(user)),
        array.zarr_url(https=True),
    )
    own[array.name].zarr_url(https=True)
    assert [(token["user"], token["current"]) for token in own.tokens()] == [(user, True)]
    assert [url["user"] for url in own.urls()] == [user]
    for call in (own.tokens, own.revoke_tokens, own.urls, own.revoke_urls):
        with pytest.raises(halocline.Denied):
            call(user="admin")
    assert own.revoke_urls(theirs) == []
    assert own.revoke_tokens(client.tokens("admin")[0]["id"]) == []
    assert [url["user"] for url in own.revoke_urls(name=array.name)] == [user]
    assert statuses(cluster, None, chunk(theirs, array.name)) == {200}
    for call in (client.revoke_tokens, client.revoke_urls):
        with pytest.raises(halocline.Invalid, match="say which"):
            call()


def test_an_owner_sees_and_revokes_the_urls_that_others_made(
    cluster: Cluster, client: halocline.Client, monkeypatch: pytest.MonkeyPatch
) -> None:
    tokens = {user: client.create_token(user) for user in (fresh(), fresh())}
    (owner, maker), other = tokens, client.put(fresh(), [2]).name
    owners, makers = (halocline.connect(cluster.dir, token) for token in tokens.values())
    name = owners.put(fresh(), [1]).name
    urls, of_other = (
        [makers[name].zarr_url(https=True) for _ in range(4)],
        makers[other].zarr_url(https=True),
    )
    http = Http(cluster.file["url"], tokens[owner])
    monkeypatch.setenv("HALOCLINE_TOKEN", tokens[owner])
    printed = json.loads(cluster.run("urls", "--json").stdout)
    for listed in (owners.urls(), owners.urls(user=maker), printed, http.ok("GET", "/v1/urls")):
        assert [(url["name"], url["user"]) for url in listed] == [(name, maker)] * 4

    assert len(owners.revoke_urls(urls[0])) == 1
    assert "Revoked 1 URL" in cluster.run("urls", "--revoke", "--id", urls[1]).stdout
    assert len(http.ok("DELETE", f"/v1/urls?id={urls[2]}")) == 1
    assert owners.revoke_urls(of_other) == []
    owners.delete(name)
    assert len(owners.revoke_urls(user=maker)) == 1
    assert [statuses(cluster, None, chunk(url, name)) for url in urls] == [{410}] * 4
    assert statuses(cluster, None, chunk(of_other, other)) == {200}


def test_the_say_over_urls_passes_with_the_array(
    cluster: Cluster, client: halocline.Client
) -> None:
    name, heir = fresh(), fresh()
    old, new = (halocline.connect(cluster.dir, client.create_token(it)) for it in (fresh(), heir))
    old.put(name, [1])
    client[name].zarr_url(https=True)
    client.set_owner(name, heir)
    assert (old.revoke_urls(name=name), len(new.urls())) == ([], 1)
    new.delete(name, purge=True)
    old.put(name, [2])
    assert old.urls() == []


def test_urls_are_revoked_singly_or_by_version(cluster: Cluster, client: halocline.Client) -> None:
    name = fresh()
    versions = [client.put(name, [number], overwrite=True) for number in (1, 2)]
    urls = [version.zarr_url(https=True) for version in versions for _ in range(2)]

    def answers() -> list[set[int]]:
        return [statuses(cluster, None, chunk(url, name)) for url in urls]

    trust = {"ssl": ssl.create_default_context(cadata=client.ca_pem())}
    opened = xr.open_zarr(urls[0], storage_options=trust)[name]
    assert len(client.revoke_urls(urls[0])) == 1
    assert answers() == [{410}, {200}, {200}, {200}]
    with pytest.raises(Exception, match="has been revoked"):
        opened.load()
    assert "Revoked 2 URLs" in cluster.run("urls", f"{name}@2", "--revoke").stdout
    assert answers() == [{410}, {200}, {410}, {410}]
    (left,) = json.loads(cluster.run("urls", name, "--json").stdout)
    cluster.run("urls", "--id", left["id"], "--revoke")
    assert answers() == [{410}] * 4
    assert "no such URL" in cluster.run("urls", name, "--revoke", check=False).stderr


def test_any_node_revokes_a_plain_url(cluster: Cluster, client: halocline.Client) -> None:
    array = client.put(fresh(), [1])
    for node in cluster.file["nodes"]:
        opened = xr.open_zarr(url := array.zarr_url())[array.name]
        assert len(halocline.connect(node["url"], cluster.file["token"]).revoke_urls(url)) == 1
        with pytest.raises(Exception, match="has been revoked"):
            opened.load()


def test_an_administrator_remains_and_no_secret_is_written(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch
) -> None:
    monkeypatch.setenv("HALOCLINE_LOG", "trace,openraft=debug")
    with started(tmp_path / "cluster") as cluster:
        first = cluster.file["token"]
        refusal = cluster.run("token", "revoke", "--user", "admin", check=False).stderr
        assert "no administrator's token" in refusal
        second = cluster.run("token", "create", "bo", "--admin").stdout.strip()
        url = halocline.connect(cluster.dir, second).put("sst", [1]).zarr_url(https=True)
        cluster.run("token", "revoke", "--user", "admin")
        assert statuses(cluster, first, "/v1/status") == {401}

        # With the second token forgotten, the cluster's keys make a third.
        keys = next(cluster.dir.rglob("secrets.json")).parent
        third = cluster.run("token", "create", "cy", "--admin", "--secrets", keys).stdout.strip()
        admin = halocline.connect(cluster.dir, third)
        assert [token["user"] for token in admin.tokens()] == ["bo", "cy"]
        assert statuses(cluster, None, chunk(url, "sst")) == {200}
        admin.revoke_urls(url)

        cluster.run("down")
        files = [path for path in cluster.dir.rglob("*") if path.is_file()]
        assert b"token revoked" in b"".join(it.read_bytes() for it in files if it.suffix == ".log")
        secrets = [first[-64:], second[-64:], third[-64:], url[-32:]]
        holders = {
            (path.name, secret)
            for path in files
            for secret in secrets
            if secret.encode() in path.read_bytes()
        }
        assert holders == {("cluster.json", first[-64:]), ("secrets.json", first[-64:])}
