"""`.npy` and `.zarr` outputs, as NumPy, xarray and MDIO read them. `scripts/test-python` installs those readers."""

import os
import re
import subprocess
import sys
from pathlib import Path

import gridspan
import numpy
import pytest

READERS = f"{sys.prefix}-readers/bin/python"


@pytest.fixture(autouse=True)
def own_folder(tmp_path: Path, monkeypatch: pytest.MonkeyPatch) -> None:
    monkeypatch.chdir(tmp_path)


def run(*command: str, code: int = 0) -> str:
    ran = subprocess.run(command, check=False, text=True, capture_output=True, timeout=600)
    assert ran.returncode == code and "warning" not in ran.stderr.lower(), ran.stdout + ran.stderr
    return ran.stderr


def test_the_recipe_runs_as_written_and_gives_the_same_files_locally() -> None:
    recipe = (Path(__file__).parents[4] / "docs/guide/results-that-open.md").read_text()
    commands, judge = re.findall(r"^```(?:sh|python)\n(.*?)^```", recipe, re.DOTALL | re.MULTILINE)
    run("bash", "-ec", commands)
    run(READERS, "-c", judge)
    expected = numpy.zeros((50, 30, 50), "f4")
    for first in range(0, 40, 10):
        expected[first : first + 20, 5:25] += 1
    assert (numpy.load("image.npy") == expected).all()

    Path("job.toml").write_text('tasks = 4\nreduce = "sum:f32"\nshape = [50, 30, 50]\nboxes = true\n')
    for name in ("local.zarr", "local.zarr", "local.npy"):
        run("gridspan", "run", "--local", "job.toml", "-o", name, "-b", "s=shot.py", "--", "python3", "{s}")
    run("sh", "-c", "diff -r image.zarr local.zarr && cmp image.npy local.npy")
    for place in ([], ["--local"]):
        narrow = ["job.toml", "--shape=45x30x50", "-o", "narrow.zarr", "-b", "s=shot.py"]
        assert "30:50 on axis 0" in run("gridspan", "run", *place, *narrow, "--", "python3", "{s}", code=1)
    assert not [name for name in os.listdir() if "narrow" in name or name.startswith(".")]


# The first has blocks that are cut along its middle axis, with a shorter one at the edge.
SHAPES = {"f4": (2, 1201, 1999), "f8": (), "i4": (7,), "i8": (1, 3), "u4": (3, 1), "u8": (2, 2), "c8": (5, 2), "c16": (3,)}


def numbered(dtype: str) -> numpy.ndarray:
    shape = SHAPES[dtype]
    return (numpy.arange(numpy.prod(shape)).reshape(shape) * (1 + 2j if "c" in dtype else 1)).astype(dtype)


def all_numbered(chunk: gridspan.Chunk) -> dict[str, numpy.ndarray]:
    return {dtype: numbered(dtype) for dtype in SHAPES}


def test_each_type_and_shape_opens_in_numpy_xarray_and_mdio_and_is_an_input_again() -> None:
    results = {dtype: (dtype, shape) for dtype, shape in SHAPES.items()}
    future = gridspan.submit(all_numbered, tasks=1, results=results, output="all.zarr")
    assert future.result() is None
    for dtype in SHAPES:
        run("gridspan", "fetch", future.id, "--result", dtype, "-o", f"{dtype}.npy")
        numpy.testing.assert_array_equal(numpy.load(f"{dtype}.npy"), numbered(dtype), strict=True)
    judge = f"""if True:
        import mdio, numpy, xarray
        for group in (xarray.open_zarr("all.zarr", chunks=None), mdio.open_mdio("all.zarr")):
            for name in {list(SHAPES)}:
                numpy.testing.assert_array_equal(group[name].values, numpy.load(name + ".npy"), strict=True)"""
    run(READERS, "-c", judge)

    def copy(chunk: gridspan.Chunk) -> list[tuple[tuple[slice, ...], numpy.ndarray]]:
        return [(chunk.box(), chunk.array("f4").reshape(2, -1, 1999))]

    options = {"split": "zarr:1", "dtype": "f4", "shape": SHAPES["f4"], "windows": True, "local": True}
    again = gridspan.submit(copy, input="all.zarr", output="again.npy", **options).result()
    assert (again == numbered("f4")).all() and Path("again.npy").read_bytes() == Path("f4.npy").read_bytes()


def test_a_zarr_replaces_nothing_but_an_earlier_result_that_its_job_does_not_read() -> None:
    job = ["gridspan", "run", "--local", "--reduce=max:u32", "--shape=1x2"]
    Path("cells").write_bytes(b"abcdefgh")
    plain = [*job, "-i", "cells", "--split=file"]
    run(*plain, "-o", "a.zarr", "--", "cat")
    run("sh", "-c", "cp -r a.zarr before && cp -r a.zarr b.zarr && touch b.zarr/notes c.zarr")
    for options, words in [
        ([*job, "-i", "a.zarr", "--split=zarr:0", "-o", "a.zarr"], "the job reads this array"),
        ([*plain, "-b", "model=a.zarr", "-o", "a.zarr"], "would replace it"),
        ([*plain, "-o", "b.zarr"], "no part of an earlier result"),
        ([*plain, "-o", "c.zarr"], "is no folder"),
        ([*plain, "--cells=2", "-o", "d.zarr"], "in place of --cells"),
    ]:
        assert words in run(*options, "--", "cat", code=2)
    run("sh", "-c", "diff -r a.zarr before && test -e b.zarr/notes")
