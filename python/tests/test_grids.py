"""The manual's examples of model grids, against padding by hand and against xgcm."""

import re

import numpy as np
import pytest
import xarray as xr

import halocline
from manual import blocks, chapter
from needs import NEWEST
from support import fresh

PERIODIC, *_, TRIPOLAR, FACES, FILTER = (code for _, code in blocks(chapter(6)))
RNG = np.random.default_rng(8)
CUBE = {
    0: {"X": ((3, "X", False), (1, "X", False)), "Y": ((4, "Y", False), (5, "Y", False))},
    1: {"X": ((0, "X", False), (2, "X", False)), "Y": ((4, "X", False), (5, "X", True))},
    2: {"X": ((1, "X", False), (3, "X", False)), "Y": ((4, "Y", True), (5, "Y", True))},
    3: {"X": ((2, "X", False), (0, "X", False)), "Y": ((4, "X", True), (5, "X", False))},
    4: {"X": ((3, "Y", True), (1, "Y", False)), "Y": ((2, "Y", True), (0, "Y", False))},
    5: {"X": ((3, "Y", False), (1, "Y", True)), "Y": ((0, "Y", False), (2, "Y", True))},
}


def example(code, **arrays):
    names = {"halocline": halocline, **arrays}
    exec(code, names)
    return names


def put(client, cells, dims, **coords):
    return client.put(fresh(), xr.DataArray(cells, coords, dims), chunks={dims[-1]: 4})


def with_nemo_halo(cells, sign=1, point="T"):
    """Adds the repeated columns and the row beyond a fold about a T point, as NEMO fills them."""
    padded = np.pad(np.pad(cells, ((0, 0), (1, 1)), "wrap"), ((0, 1), (0, 0)))
    padded[-1, 1:] = sign * padded[-3 if point == "T" else -4, :0:-1]
    padded[-1, 0] = padded[-1, -2]
    return padded


def test_periodic(client):
    cells, lon = RNG.random((3, 9)), np.array([0.0, 30, 70, 100, 150, 200, 250, 300, 340])
    found = example(PERIODIC, sst=put(client, cells, ["lat", "lon"], lon=lon))
    wrapped = np.pad(cells, ((0, 0), (1, 1)), "wrap")
    slope = np.gradient(wrapped, [-20, *lon, 360], axis=1)[:, 1:-1]
    np.testing.assert_allclose(found["slope"].compute(), slope, rtol=1e-12)
    np.testing.assert_array_equal(found["step"].compute(), cells - np.roll(cells, 1, 1))


def test_tripolar(client):
    t, v = RNG.random((2, 6, 10))
    nemo_t, nemo_v = with_nemo_halo(t), with_nemo_halo(v, -1, "V")
    stored = [put(client, it, ["y", "x"]) for it in (nemo_t, nemo_v)]
    found = example(TRIPOLAR, nemo_t=stored[0], nemo_v=stored[1])
    np.testing.assert_array_equal(found["v_north"].compute(), nemo_v[1:, 1:-1])
    box = found["t"].rolling(x=2, y=3, center=True, seams=found["orca"].at("T")).sum()
    due = xr.DataArray(nemo_t, dims=["y", "x"]).rolling(x=2, y=3, center=True).sum()
    np.testing.assert_allclose(box.compute(), due[:-1, 1:-1], rtol=1e-12)
    median = found["t"].rolling(y=3, center=True, seams=found["orca"].at("T")).median()
    due = xr.DataArray(nemo_t, dims=["y", "x"]).rolling(y=3, center=True).median()
    np.testing.assert_array_equal(median.compute(), due[:-1, 1:-1])
    for _ in range(3):
        p = np.pad(with_nemo_halo(t), ((1, 0), (0, 0)), constant_values=np.nan)
        t = np.nanmean([p[:-2, 1:-1], p[1:-1, :-2], t, p[1:-1, 2:], p[2:, 1:-1]], axis=0)
    np.testing.assert_allclose(found["smoothed"].compute(), t, rtol=1e-12)


@pytest.mark.skipif(not NEWEST, reason="xgcm is among the newest packages")
def test_faces_as_xgcm_joins_them(client):
    import xgcm  # noqa: PLC0415

    dims = {"theta": ["face", "j", "i"], "u": ["face", "j", "i_g"], "v": ["face", "j_g", "i"]}
    places = {"face": np.arange(6)} | dict.fromkeys(["j", "i", "j_g", "i_g"], np.arange(5))
    ds = xr.Dataset({name: (it, RNG.random((6, 5, 5))) for name, it in dims.items()}, places)
    stored = {name: client.put(fresh(), ds[name], chunks={"face": 4}) for name in dims}
    found = example(FACES, connections={"face": CUBE}, **stored)

    axes = {"X": {"center": "i", "left": "i_g"}, "Y": {"center": "j", "left": "j_g"}}
    grid = xgcm.Grid(ds, coords=axes, face_connections={"face": CUBE}, autoparse_metadata=False)
    du = grid.diff({"X": ds.u}, "X", other_component={"Y": ds.v})
    dv = grid.diff({"Y": ds.v}, "Y", other_component={"X": ds.u})
    np.testing.assert_array_equal(
        found["divergence"].compute(), (du + dv).transpose(*dims["theta"])
    )
    along = stored["u"].diff("j", seams=found["cube"].vector("x", other=stored["v"]))
    due = grid.diff({"X": ds.u}, "Y", other_component={"Y": ds.v})
    np.testing.assert_array_equal(along.compute(), due.transpose("face", "j_g", "i_g"))
    p = (
        xgcm.padding.pad(ds.theta, grid, {"X": (1, 1), "Y": (1, 1)})
        .transpose(*dims["theta"])
        .values
    )
    due = p[:, :-2, 1:-1] + p[:, 1:-1, :-2] - 4 * ds.theta + p[:, 1:-1, 2:] + p[:, 2:, 1:-1]
    np.testing.assert_allclose(found["laplacian"].compute(), due, atol=1e-12)


FOLD = halocline.Seams.tripolar(y="j", x="i", pivot="F")
JOINED = halocline.Seams.faces({"face": CUBE}, y="j", x="i")
ASKEW = halocline.Seams.faces({"face": {**CUBE, 5: {}}}, y="j", x="i")
STAGGERED = halocline.Seams.faces({"face": CUBE}, y="j", x={"left": "i"})
SIZED = halocline.Seams.periodic("i", sizes={"i": 3})


@pytest.mark.parametrize(
    ("step", "message"),
    [
        (lambda a: a.shift(j=-1, seams=FOLD), "say where on its cells"),
        (lambda a: a.isel(i=slice(1, 4)).shift(i=1, seams=FOLD), 'sizes={"i": 3}'),
        (lambda a: a.isel(j=slice(0, 4)).shift(j=-1, seams=FOLD.at("T")), 'has cut "j"'),
        (lambda a: a.shift(i=1, seams=SIZED), '"i" 3 cells, and it has 5'),
        (lambda a: a.rename(i="lon").shift(j=1, seams=FOLD), "exactly one of"),
        (lambda a: a.smooth(["j", "i"], periodic="i", seams=FOLD.at("T")), "in the seams alone"),
        (lambda a: a.shift(j=-5, seams=FOLD.at("V")), "at most 4 cells"),
        (lambda a: a.diff("j", 2, seams=FOLD.at("T")), "one at a time"),
        (lambda a: a.differentiate("i", seams=FOLD), "give the period"),
        (lambda a: a.shift(i=1, seams=ASKEW), "does not lead back"),
        (lambda a: a.isel(face=slice(4)).shift(i=1, seams=JOINED), "describe 6 faces"),
        (lambda a: a.shift(face=1, seams=JOINED), "along the faces"),
        (lambda a: a.shift(i=1, seams=JOINED.vector("x")), "give that as `other`"),
        (lambda a: a.smooth(["j", "i"], seams=JOINED.vector("x", a)), "sum of shifts"),
        (lambda a: a.shift(i=1, seams=STAGGERED), "has no points where"),
        (lambda a: a.shift(i=1, seams=STAGGERED.vector("x", a)), "the other way round"),
        (lambda a: a.rolling(i=3, j=3, seams=JOINED).mean(), "one after the other"),
        (lambda a: halocline.Seams.faces(CUBE, y="j", x="i"), "connections are like"),
    ],
)
def test_edges_that_do_not_fit_are_refused(faces, step, message):
    with pytest.raises(halocline.errors.Invalid, match=re.escape(message)):
        step(faces).compute()


@pytest.fixture(scope="module")
def faces(client):
    return put(client, np.ones((6, 5, 5)), ["face", "j", "i"], i=[0.0, 1, 3, 4, 5])


def filter_by_hand(sst, wet, dxe, dye, dxn, dyn, area, p, s_max):
    def beyond(cells):
        return np.concatenate([cells[..., 1:, :], cells[..., -1:, ::-1]], axis=-2)

    east, north = wet * np.roll(wet, -1, -1) * dye / dxe, wet * beyond(wet) * dxn / dyn

    def step(f):
        known = np.nan_to_num(f)
        u, v = (np.roll(known, -1, -1) - known) * east, (beyond(known) - known) * north
        south = np.pad(v, ((0, 0), (1, 0), (0, 0)))[:, :-1]
        return -f - 2 / s_max * ((u - np.roll(u, 1, -1) + v - south) / area)

    before, now = sst, step(sst)
    filtered = p[0] * before + p[1] * now
    for weight in p[2:]:
        before, now = now, 2 * step(now) - before
        filtered = filtered + weight * now
    return filtered


@pytest.mark.parametrize(("shape", "steps"), [((5, 90, 140), 12), ((2, 40, 64), 60)])
def test_a_filter_with_weights_by_cell(client, shape, steps):
    maps = {it: RNG.uniform(1, 1.2, shape[1:]) for it in ("dxe", "dye", "dxn", "dyn", "area")}
    maps["wet"] = (RNG.random(shape[1:]) > 0.1).astype("float32")
    sst = np.where(maps["wet"], RNG.random(shape), np.nan).astype("float32")
    stored = {
        name: client.put(fresh(), xr.DataArray(it, dims=["y", "x"])) for name, it in maps.items()
    }
    stored["sst"] = client.put(fresh(), xr.DataArray(sst, dims=["time", "y", "x"]))
    given = {"p": RNG.random(steps + 1).tolist(), "s_max": 12}
    filtered = example(FILTER, **stored, **given)["filtered"]
    np.testing.assert_array_equal(filtered.compute(), filter_by_hand(sst, **maps, **given))


def test_a_chain_that_repeats_a_stencil_across_faces_in_two_types(client):
    seams = halocline.Seams.faces({"face": CUBE}, y={"center": "y"}, x={"center": "x"})
    cells = RNG.random((6, 31, 31), "float32")
    chain = apart = client.put(fresh(), xr.DataArray(cells, dims=["face", "y", "x"]))
    for dtype in 3 * ["float32"] + 5 * ["float64"]:
        chain, apart = (
            2 * it.astype(dtype).smooth(["y", "x"], passes=2, seams=seams) for it in (chain, apart)
        )
        apart = apart.submit(fresh()).result()
    for faces, y, x in [(3, 8, 3), (3, 5, 17), (1, 3, 15), (2, 10, 14)]:
        box = {"face": slice(faces), "y": slice(y, y + 6), "x": slice(x, x + 12)}
        np.testing.assert_array_equal(chain.isel(box).compute(), apart.isel(box).read())
