"""Zarr arrays in a folder or on S3."""

import functools
import os
import shutil
import uuid
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, replace
from pathlib import Path
from typing import Any

import numpy as np
import obstore
import zarr
from obstore.store import S3Store
from zarr.codecs import BloscCodec, ZstdCodec
from zarr.storage import LocalStore, ObjectStore, StorePath

from .data import DIMS, Box, Cells, Sides

CODECS: dict[str, Any] = {
    "none": None,
    "zstd": ZstdCodec(),
    "lz4": BloscCodec(cname="lz4", clevel=1, shuffle="shuffle", typesize=4),
}


@dataclass(frozen=True)
class Layout:
    """How an array is stored."""

    chunks: Sides
    shards: Sides | None
    codec: str
    # "." puts all chunks in one folder, which saves making the others.
    separator: str


@dataclass(frozen=True)
class Stored:
    """An array's address. Tasks carry this, and each worker opens the array once."""

    root: str
    name: str

    def sibling(self) -> "Stored":
        """A new address beside this one."""
        return replace(self, name=f"out-{uuid.uuid4().hex}")

    def create(self, sides: Sides, layout: Layout) -> "zarr.Array[Any]":
        return zarr.create_array(
            self.path(),
            shape=sides,
            dtype="float32",
            fill_value=np.nan,
            dimension_names=DIMS,
            chunks=layout.chunks,
            shards=layout.shards,
            compressors=CODECS[layout.codec],
            chunk_key_encoding={"name": "default", "separator": layout.separator},
        )

    def path(self) -> StorePath:
        store = ObjectStore(_bucket(self.root)) if self._is_s3() else LocalStore(self.root)
        return StorePath(store, self.name)

    def open(self) -> "zarr.Array[Any]":
        return _open(self)

    def read(self, box: Box) -> Cells:
        return np.asarray(self.open()[box])

    def write(self, box: Box, cells: Cells) -> None:
        self.open()[box] = cells

    def remove(self) -> None:
        if self._is_s3():
            bucket = _bucket(self.root)
            for page in obstore.list(bucket, self.name, chunk_size=1000):
                obstore.delete(bucket, [item["path"] for item in page])
            return
        folder = Path(self.root, self.name)
        with ThreadPoolExecutor(16) as pool:
            list(pool.map(shutil.rmtree, folder.glob("c/*")))
        shutil.rmtree(folder)

    def _is_s3(self) -> bool:
        return self.root.startswith("s3://")


@functools.lru_cache(maxsize=64)
def _open(stored: Stored) -> "zarr.Array[Any]":
    return zarr.open_array(stored.path(), mode="r+", zarr_format=3)


@functools.cache
def _bucket(url: str) -> Any:
    # Naming the keys stops the client from looking for credentials anywhere else.
    return S3Store(
        url.removeprefix("s3://"),
        endpoint=os.environ["AWS_ENDPOINT_URL"],
        access_key_id=os.environ["AWS_ACCESS_KEY_ID"],
        secret_access_key=os.environ["AWS_SECRET_ACCESS_KEY"],
        unsigned_payload=True,
        client_options={"allow_http": True, "timeout": "300s"},
    )
