"""Zarr's filters give the bits that numcodecs gives."""

import re
from pathlib import Path
from typing import Any

import numpy as np
import pytest
import zarr
from numcodecs import AsType, BitRound, Delta, FixedScaleOffset, Quantize, Shuffle
from zarr.codecs import BytesCodec
from zarr.registry import get_codec_class

import halocline
from conftest import Cluster
from needs import NEWEST
from support import assert_same, fresh

pytestmark = pytest.mark.filterwarnings("ignore")


def kelvins(dtype: str, astype: str, scale: float = 100) -> FixedScaleOffset:
    return FixedScaleOffset(offset=273.15, scale=scale, dtype=dtype, astype=astype)


CHAINS: list[tuple[str, list[Any]]] = [
    ("<f8", [kelvins("<f8", "<i2")]),
    ("<f8", [kelvins("<f8", ">i2")]),
    (">f8", [kelvins(">f8", "<i4", 1e6)]),
    ("<f4", [kelvins("<f4", "<u2")]),
    ("<f4", [kelvins("<f4", "<f4", 3.3)]),
    ("<f8", [kelvins("<f8", "<f4", 3.3)]),
    ("<f8", [kelvins("<f8", "|u1", 7)]),
    ("<i4", [FixedScaleOffset(offset=270, scale=0.3, dtype="<i4", astype="|i1")]),
    ("<f8", [kelvins("<f8", "<i2"), Delta("<i2")]),
    ("<f8", [Delta("<f8"), FixedScaleOffset(offset=0, scale=100, dtype="<f8", astype="<i2")]),
    ("<f8", [kelvins("<f8", "<i2"), Shuffle(2)]),
    ("<i4", [Delta("<i4", "<i2")]),
    (">i4", [Delta(">i4")]),
    ("<u2", [Delta("<u2")]),
    ("<f4", [Delta("<f4")]),
    ("<f8", [Delta("<f8", "<f4")]),
    ("<f2", [Delta("<f2")]),
    ("<f8", [Quantize(2, "<f8", "<f4")]),
    ("<f4", [Quantize(1, "<f4", "<f2")]),
    ("<f8", [AsType("<f4", "<f8")]),
    ("<f4", [BitRound(9)]),
    ("<f8", [Shuffle(4)]),
    (">f4", [Shuffle(4)]),
    ("<i4", [Shuffle(4), Delta("|u1")]),
]


def check(cluster: Cluster, client: halocline.Client, path: Path, **options: Any) -> None:
    array = zarr.create_array(path, shape=(21, 10), chunks=(4, 3), **options)
    array[7:] = np.random.default_rng(3).uniform(274, 305, (14, 10)).astype(array.dtype)
    cluster.run("import", path, name := fresh())
    due = np.asarray(array[:])
    assert_same(client[name].read(), due.astype("f4" if due.dtype == "f2" else due.dtype.name))


@pytest.mark.parametrize("order", ["C", "F"])
@pytest.mark.parametrize(("dtype", "filters"), CHAINS, ids=str)
def test_v2(
    cluster: Cluster, client: halocline.Client, tmp_path: Path, dtype: str, filters: Any, order: str
) -> None:
    check(cluster, client, tmp_path, zarr_format=2, dtype=dtype, filters=filters, order=order)


# Zarr v3 gives byte order and shuffling to other codecs, and zarr-python cannot read back a
# Quantize that changes the type.
V3_CHAINS = [chain for chain in CHAINS if not re.search(">|Shuffle|Quantize", str(chain))]
V3_CHAINS.append(("<f4", [Quantize(1, "<f4")]))


# zarr-python 3.1 misreads its own big-endian cells behind a filter.
SHARDED = pytest.param({"shards": (8, 6), "serializer": BytesCodec(endian="big")}, marks=NEWEST)


@pytest.mark.parametrize("layout", [{}, SHARDED])
@pytest.mark.parametrize(("dtype", "filters"), V3_CHAINS, ids=str)
def test_v3(
    cluster: Cluster,
    client: halocline.Client,
    tmp_path: Path,
    dtype: str,
    filters: Any,
    layout: Any,
) -> None:
    settings = [codec.get_config() for codec in filters]
    codecs = [get_codec_class(f"numcodecs.{it.pop('id')}")(**it) for it in settings]
    check(cluster, client, tmp_path, dtype=dtype, filters=codecs, **layout)
