"""A client that has the nodes import Zarr stores, and export versions and import them again."""

import json
import time
from pathlib import Path

import numpy as np

from history.log import Call, Json
from history.recorder import inputs
from history.recorder.client import Client

_PACKING = {"scale_factor": 0.01, "add_offset": 273.15}


class Porter(Client):
    def carry_until_deadline(self, folder: Path) -> None:
        while not self.shared.expired():
            self.import_series(folder)
            if array := self.known_array():
                self.export_and_import(folder, array)
            time.sleep(0.2)

    def import_series(self, folder: Path, schema: Json | None = None) -> Json | None:
        """Writes one to three stores that follow each other in time, and imports them as one."""
        schema, is_packed = schema or inputs.schema(self.rng), self.rng.random() < 0.3
        length = schema["shape"][0]
        days = np.array_split(inputs.times(self.rng, length), self.rng.randint(1, min(length, 3)))
        urls = [self._write(folder, schema, times, is_packed) for times in days]
        self.rng.shuffle(urls)
        return self._import(urls, schema, {"variable": "v", "concat_dim": "t"} if urls[1:] else {})

    def export_and_import(self, folder: Path, array: Json) -> None:
        """An export's cells are checked through its import, which starts the moment it is whole."""
        url = f"file://{folder}/{self.memory.fresh('export')}.zarr"
        args = {"source": array["name"], "version": array["version"], "url": url, "wait": 1}
        node: list[str] = []
        while not self.shared.expired():
            call = self.attempt("export", args, among=node)
            if call.ok and call.reply["finished"]:
                self._import([url], array, {"variable": array["name"]})
                return
            if not (call.ok or call.unknown):
                return
            node = [call.reply["node"]] if call.ok else []
            time.sleep(0.05)

    def _import(self, urls: list[str], schema: Json, args: Json) -> Json | None:
        chunks = dict(zip(schema["dims"], schema["chunks"], strict=True))
        args = {**args, "sources": urls, "chunks": chunks, "output": self.output(), "wait": 1}
        return self.follow(self.request("import", {**args, "overwrite": True}))

    def _write(self, folder: Path, schema: Json, times: inputs.Cells, is_packed: bool) -> str:
        """Writes a store, and logs the cells that it must decode to."""
        path, shape = (
            folder / f"{self.memory.fresh('file')}.zarr",
            [len(times), *schema["shape"][1:]],
        )
        stored = cells = self.values(shape, "int16" if is_packed else schema["dtype"])
        if is_packed:
            cells = stored * _PACKING["scale_factor"] + _PACKING["add_offset"]
        _write_variable(path / "v", stored, schema["dims"], _PACKING if is_packed else {})
        _write_variable(path / "t", times, ["t"], inputs.TIME)
        (path / ".zgroup").write_text(json.dumps({"zarr_format": 2}))
        args = {**schema, "shape": shape, "dtype": cells.dtype.name, "labels": inputs.labels(times)}
        url, now = f"file://{path}", self.shared.now()
        call = Call("file", args | {"url": url}, now, now, status=200, cells=cells.tobytes())
        self.shared.log.add(call)
        return url


def _write_variable(path: Path, cells: inputs.Cells, dims: list[str], attrs: Json) -> None:
    """Zarr v2, uncompressed, in one chunk."""
    path.mkdir(parents=True)
    plain = {"compressor": None, "filters": None, "fill_value": None, "order": "C"}
    grid = {"shape": cells.shape, "chunks": cells.shape, "dtype": cells.dtype.str}
    (path / ".zarray").write_text(json.dumps({"zarr_format": 2, **grid, **plain}))
    (path / ".zattrs").write_text(json.dumps({"_ARRAY_DIMENSIONS": dims, **attrs}))
    (path / ".".join("0" * cells.ndim)).write_bytes(cells.tobytes())
