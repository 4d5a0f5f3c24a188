"""Arrays, paths, modules, large results, progress and errors. Runs at the site `north` of a lab."""

import concurrent.futures
import mmap
import os
import pty
import subprocess
import sys
import threading
import time
from pathlib import Path

import gridspan
import numpy
import pytest

JOB = dict(input="four.bin", split="bytes:8", dtype="i8", shape=1)


@pytest.fixture(scope="module", autouse=True)
def four():
    numpy.array([1, 2, 3, 4]).tofile("four.bin")


@pytest.mark.parametrize("local", [False, True])
def test_an_array_is_broadcast_as_it_was_at_the_submission(local):
    model = numpy.arange(12, dtype=">f4").reshape(3, 4).T

    def look(chunk):
        seen = chunk.arrays["model"]
        assert (seen.dtype, seen.shape, seen.flags.writeable) == (">f4", (4, 3), False)
        assert chunk.arrays["nothing"].shape == (0,)
        return [int(seen[3, 1] * chunk.arrays["step"])]

    arrays = {"model": model, "step": 2.0, "nothing": numpy.empty(0)}
    first = gridspan.submit(look, broadcast=arrays, local=local, **JOB)
    model += 1
    second = gridspan.submit(look, broadcast=arrays, local=local, **JOB)
    assert (first.result(), second.result()) == ([4 * 14], [4 * 16])


@pytest.mark.parametrize("local", [False, True])
def test_a_chunk_has_a_path_that_other_programs_can_open_too(local):
    def read(chunk):
        assert subprocess.check_output(["cat", chunk.path]) == chunk.data
        return numpy.fromfile(chunk.path, "i8")

    assert gridspan.submit(read, local=local, **JOB).result() == [10]


def test_own_modules_travel_and_a_changed_one_is_another_job(tmp_path):
    # The nodes' sandboxes have a /tmp of their own, and nothing puts this folder on their path.
    sources = {
        "main.py": f"""
import gridspan, sys, acoustic
def late(chunk):
    import lazy
    return [acoustic.shot(chunk)[0] * lazy.TEN * __import__("plugin").HUNDRED]
print(gridspan.submit(acoustic.shot, id=sys.argv[1], **{JOB}).result()[0])
print(gridspan.submit(late, modules="plugin", **{JOB}).result()[0])
""",
        "acoustic.py": "def shot(chunk):\n    from physics import gain\n    return [gain()]",
        "physics/__init__.py": "from .tables import gain",
        "physics/tables.py": "import pathlib\ngain = lambda: int(pathlib.Path(__file__).with_name('gain').read_text())",
        "physics/gain": "1",
        "lazy.py": "TEN = 10",
        "plugin.py": "HUNDRED = 100",
    }
    for name, text in sources.items():
        (tmp_path / name).parent.mkdir(exist_ok=True)
        (tmp_path / name).write_text(text)

    def run(id):
        return subprocess.run([sys.executable, tmp_path / "main.py", id], capture_output=True, text=True)

    assert run("modules").stdout.split() == ["4", "4000"]
    (tmp_path / "acoustic.py").touch()
    (tmp_path / "unrelated.py").touch()
    assert run("modules").stdout.split() == ["4", "4000"]
    (tmp_path / "physics" / "gain").write_text("2")
    assert "already names a different job" in run("modules").stderr
    assert run("changed-modules").stdout.split() == ["8", "8000"]


def is_mapped(array):
    while isinstance(array, numpy.ndarray):
        array = array.base
    return isinstance(getattr(array, "obj", array), mmap.mmap)


def test_a_large_result_is_mapped_and_a_small_one_is_not(tmp_path):
    job = {**JOB, "shape": (4, 2 << 20), "windows": True, "local": True}

    def corner(chunk):
        return [(chunk.number * (2 << 20), chunk.array("i8"))]

    temporary = gridspan.submit(corner, **job).result()
    kept = gridspan.submit(corner, output=tmp_path / "image", **job).result()
    for array in temporary, kept:
        assert is_mapped(array) and array[:, 0].tolist() == [1, 2, 3, 4] and array.sum() == 10
    assert temporary.flags.writeable and not kept.flags.writeable
    assert numpy.fromfile(tmp_path / "image", "i8").sum() == 10

    small = gridspan.submit(lambda c: c.array("i8"), output=tmp_path / "sum", **JOB).result()
    assert not is_mapped(small) and small == numpy.fromfile(tmp_path / "sum", "i8") == [10]


def test_a_future_is_previewed_resumed_and_removed():
    numpy.array([1, 0, 3]).tofile("zero.bin")
    job = {**JOB, "input": "zero.bin", "id": "sixths"}
    future = gridspan.submit(lambda c: [6 // int(c.array("i8")[0])], **job)
    assert isinstance(future.exception(), gridspan.JobFailed)
    image, missing = future.preview()
    assert 1 in missing and image == [6 * (0 not in missing) + 2 * (2 not in missing)]
    numpy.array([1, 2, 3]).tofile("zero.bin")
    assert future.resume().result() == [11]
    future.remove()
    assert gridspan.submit(lambda c: [1], **job).result() == [3]
    gridspan.remove("sixths")
    with pytest.raises(gridspan.InvalidJob, match="no job"):
        gridspan.remove("sixths")


def test_a_terminal_gets_a_progress_bar_and_a_log_does_not():
    # The last chunk outlasts the second for which a bar is held back.
    function = "lambda c: [time.sleep(2 * (c.number == 3)) or 1]"
    command = [sys.executable, "-c", f"import gridspan, time; gridspan.submit({function}, **{JOB}).result()"]
    quiet = subprocess.Popen(command, stderr=subprocess.PIPE)
    screen, terminal = pty.openpty()
    subprocess.run(["stty", "cols", "80", "rows", "24"], stdin=terminal, check=True)
    drawing, shown = subprocess.Popen(command, stderr=terminal), b""
    os.close(terminal)
    with pytest.raises(OSError):
        while True:
            shown += os.read(screen, 4096)
    assert drawing.wait() == 0 and b"4/4" in shown
    assert quiet.communicate()[1] == b"" and quiet.returncode == 0


def test_waiting_with_a_bar_still_times_out(capsys):
    future = gridspan.submit(lambda _: time.sleep(600), progress_bar=True, local=True, **JOB)
    # The bar cannot show a total until the input has been divided.
    while future.progress() != (0, 4):
        assert not future.done()
        time.sleep(0.05)
    with pytest.raises(concurrent.futures.TimeoutError):
        future.result(timeout=1)
    assert future.cancel() and "0/4" in capsys.readouterr().err


@pytest.mark.parametrize("local", [False, True])
@pytest.mark.parametrize(
    "wrong, words",
    [
        (dict(function=3), "function: int cannot be called"),
        (dict(function=threading.Lock().acquire), "function: .*lock"),
        (dict(initializer=3), "initializer: int cannot be called"),
        (dict(input="absent.bin"), "absent.bin"),
        (dict(input=3), "input: .*list of strings"),
        (dict(split="shots"), "segy:KEY"),
        (dict(dtype="f5"), "dtype: .*NumPy type"),
        (dict(dtype="f2"), "dtype: float16 cannot be reduced"),
        (dict(shape=None), "shape: give the size"),
        (dict(shape=(-2, -2)), "shape: give the size"),
        (dict(shape=1.5), "shape: .*integer"),
        (dict(reduce="mean"), "use sum"),
        (dict(broadcast={"model": object()}), "broadcast: .*a path or an array"),
        (dict(broadcast=["model"]), "broadcast: .*dictionary"),
        (dict(modules="absent"), "modules: there is no module `absent`"),
        (dict(output="absent/image"), "output: .*cannot be written"),
        (dict(costs=["dear"]), "costs: .*a number"),
        (dict(env="A=1"), "env: .*dictionary"),
    ],
)
def test_a_wrong_argument_is_named_at_once(wrong, words, local):
    with pytest.raises(gridspan.InvalidJob, match=words):
        gridspan.submit(**{"function": len, **JOB, **wrong}, local=local)


def test_a_mistake_that_only_running_shows_says_what_to_change():
    job = {**JOB, "local": True}
    with pytest.raises(gridspan.JobFailed, match="The nodes lack `absent`.*software=True"):
        gridspan.submit(lambda _: __import__("absent"), **job).result()
    with pytest.raises(gridspan.JobFailed, match="returned None"):
        gridspan.submit(lambda _: None, **job).result()
    with pytest.raises(gridspan.InvalidJob, match="the result has 32 bytes"):
        gridspan.submit(lambda _: [1], reduce="concat", **job).result()


def test_a_node_with_another_version_of_python_says_so(tmp_path):
    (tmp_path / "sitecustomize.py").write_text("import sys, gridspan\nsys.version_info = (3, 99)")
    with pytest.raises(gridspan.JobFailed, match="on this node is 3.99: name the right one with python="):
        gridspan.submit(len, env={"PYTHONPATH": str(tmp_path)}, local=True, **JOB).result()


@pytest.mark.parametrize("compiler", ["mpicc.openmpi", "mpicc.mpich"])
def test_the_wheel_s_own_libraries_carry_mpi_between_sites(compiler):
    Path("sum.c").write_text(
        "#include <mpi.h>\n#include <stdio.h>\n"
        "int main() { int rank, sum; MPI_Init(0, 0); MPI_Comm_rank(MPI_COMM_WORLD, &rank);"
        "MPI_Allreduce(&rank, &sum, 1, MPI_INT, MPI_SUM, MPI_COMM_WORLD);"
        'printf("%d\\n", sum); return MPI_Finalize(); }'
    )
    subprocess.run([compiler, "sum.c", "-o", compiler], check=True)
    said = subprocess.check_output(["gridspan", "mpirun", "-n", "4", f"./{compiler}"], stdin=subprocess.DEVNULL)
    assert said.split() == [b"6"] * 4


def test_a_value_that_was_changed_after_import_reaches_the_nodes_or_is_refused(tmp_path, monkeypatch):
    monkeypatch.syspath_prepend(tmp_path)
    (tmp_path / "params.py").write_text(
        "import os\nHERE, FMAX, GRID = os.path.dirname(__file__), 5, {'nx': 1}\n"
        "class Wavelet:\n    peak = 2\n"
        "def product(chunk, grid=GRID):\n"
        "    assert HERE == os.path.dirname(__file__)\n"
        "    return [FMAX * grid['nx'] * Wavelet.peak]\n"
    )
    params = __import__("params")
    job = dict(tasks=1, dtype="i8", shape=1)
    params.FMAX, params.GRID["nx"], params.Wavelet.peak = 12, 10, 3
    assert [gridspan.submit(params.product, local=it, **job).result() for it in (True, False)] == [[360]] * 2
    params.FMAX = threading.Lock()
    with pytest.raises(gridspan.InvalidJob, match="params.FMAX has changed"):
        gridspan.submit(params.product, **job)


def test_a_virtual_environment_is_sent_unasked():
    def is_in_the_copy(chunk):
        return [numpy.__file__.startswith(os.environ["GRIDSPAN_SOFTWARE"])]

    assert gridspan.submit(is_in_the_copy, software=None, sites="north", **JOB).result() == [4]
