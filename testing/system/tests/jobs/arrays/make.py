"""Writes arrays.tar.gz with the packages that users write their arrays with.

Run it with `zarr`, `multidimio` and `segyio` installed. Each cell holds its own row-major number.
"""

import os
import tarfile
import tempfile
from pathlib import Path

import mdio
import numcodecs
import numpy
import segyio
import zarr
from mdio.builder.template_registry import get_template
from segy.standards import get_segy_standard

ARCHIVE = Path(__file__).resolve().with_name("arrays.tar.gz")


def write_kinds() -> None:
    """Small arrays with an absent block, each beside the cells that `zarr` reads from it."""
    record = [("a", "<i4"), ("b", "<f8"), ("name", "S3")]
    types = {"record": record, "text": "S5", "raw": "V3", "date": "<M8[s]", "span": ">m8[s]", "complex": "<c8"}
    kinds = {f"{name}{version}": {"dtype": cell, "zarr_format": version} for name, cell in types.items() for version in (2, 3)}
    kinds |= {f"{name}-unfilled": {"dtype": cell, "zarr_format": 2, "fill_value": None} for name, cell in types.items()}
    # With no fill value the standard leaves absent cells open, and `zarr` gives a field of text "0".
    kinds["record-unfilled"]["dtype"] = record[:2]
    kinds["text-shards"] = {"dtype": "S5", "chunks": (1, 2), "shards": (2, 2)}
    kinds["shuffle"] = {"dtype": "<i4", "zarr_format": 2, "filters": [numcodecs.Shuffle(4)]}
    kinds["checked"] = {"dtype": "u1", "compressors": zarr.codecs.Crc32cCodec()}
    kinds["plain"] = {"dtype": "u1", "compressors": None}
    for name, options in kinds.items():
        cells = numpy.frombuffer(bytes(range(1, 121)) * 2, options["dtype"], 15).reshape(5, 3)
        options = {"chunks": (2, 2), "fill_value": cells[2, 1]} | options
        array = zarr.create_array(f"kinds/{name}.zarr", shape=cells.shape, **options)
        array[:2], array[4:] = cells[:2], cells[4:]
        read = zarr.open_array(f"kinds/{name}.zarr")[:]
        Path(f"kinds/{name}.cells").write_bytes(read.astype(read.dtype.newbyteorder("<")).tobytes())
    scaled = [numcodecs.FixedScaleOffset(1500, 1, "<f4", ">i2")]
    zarr.create_array("kinds/scaled", shape=(2,), dtype="<f4", zarr_format=2, filters=scaled)
    zarr.create_array("kinds/big", shape=(2,), dtype=[("a", ">i4")], zarr_format=2)


def write() -> None:
    cells = numpy.arange(23 * 5 * 4).reshape(23, 5, 4)
    kinds = {
        "zstd": {},
        "old": {"zarr_format": 2, "compressors": numcodecs.Blosc("lz4"), "order": "F", "dtype": ">f4"},
        "shards": {"chunks": (1, 3, 2), "shards": (2, 3, 4), "compressors": zarr.codecs.GzipCodec()},
        "lzma": {"zarr_format": 2, "compressors": numcodecs.LZMA()},
    }
    for name, options in kinds.items():
        options = {"chunks": (2, 3, 4), "dtype": "<f4", "fill_value": -1} | options
        array = zarr.create_array(f"{name}.zarr", shape=cells.shape, **options)
        # The blocks of rows 2 to 5 are absent.
        array[:2] = cells[:2]
        array[6:] = cells[6:]

    write_kinds()

    segyio.tools.from_array3D("cube.sgy", cells.astype("f4"), format=5)
    with segyio.open("cube.sgy", "r+") as file:
        file.header = {segyio.TraceField.SourceGroupScalar: 1}
    template = get_template("PostStack3DTime")
    template.full_chunk_shape = (8, 4, 4)
    mdio.segy_to_mdio(get_segy_standard(1.0), template, "cube.sgy", "cube.mdio")

    def anonymous(entry: tarfile.TarInfo) -> tarfile.TarInfo:
        return entry.replace(mtime=0, uid=0, gid=0, uname="", gname="", deep=False)

    with tarfile.open(ARCHIVE, "w:gz") as tar:
        for name in [*(f"{name}.zarr" for name in kinds), "cube.mdio", "kinds"]:
            tar.add(name, filter=anonymous)


if __name__ == "__main__":
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        write()
