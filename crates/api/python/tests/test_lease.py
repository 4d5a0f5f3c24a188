"""Leases, and steps that are not saved. Runs at the site `north` of a lab."""

import json
import os
import shutil
import subprocess
import sys
import time
from pathlib import Path

import gridspan
import numpy
import pytest

ONE = {"tasks": 1, "dtype": "i8", "shape": 1, "software": False}


def number_of(id):
    return json.loads(subprocess.check_output(["gridspan", "status", id, "--json"]))["number"]


def test_an_unsaved_step_has_the_bits_of_a_job_and_the_log_never_hears_of_it():
    rng = numpy.random.default_rng(1)
    (rng.standard_normal((11, 50_000)) * 10.0 ** rng.integers(-4, 4, (11, 1))).astype("f4").tofile("shots.bin")
    numpy.save("bias.npy", rng.random(50_000, "f4"))

    def shot(chunk):
        image = chunk.array("f4") * chunk.arrays["model"] + numpy.load(chunk.files["bias"])
        return {"image": image, "sites": [chunk.site == site for site in ("north", "east", "west")]}

    job = {"input": "shots.bin", "split": "bytes:200000", "results": {"image": ("f4", 50_000), "sites": ("i8", 3)}}
    with gridspan.lease(slots=9) as lease:
        # A step that is late becomes a job, and a site may be late to give its slots.
        direct, last, deadline = 0, number_of(lease.id), time.monotonic() + 120
        while direct < 2:
            assert time.monotonic() < deadline
            job.update(broadcast={"model": rng.random(50_000, "f4"), "bias": "bias.npy"}, software=False)
            step = lease.submit(shot, save=False, **job)
            unsaved, saved = step.result(), lease.submit(shot, **job)
            assert saved.result()["image"].tobytes() == unsaved["image"].tobytes()
            before, last = last, number_of(saved.id)
            direct += last == before + 1 and unsaved["sites"].tolist() == [3, 6, 2]
        assert lease.sites == {"north": 1, "east": 2, "west": 1}
    assert step.progress() == (11, 11)
    for id in (step.id, lease.id):
        with pytest.raises(gridspan.InvalidJob, match="no job"):
            gridspan.attach(id).result()


def test_a_step_that_fails_is_judged_as_a_job_is():
    def not_at_north(chunk):
        assert chunk.site != "north"
        return [chunk.number]

    with gridspan.lease(slots=4) as lease:
        assert lease.submit(not_at_north, save=False, **dict(ONE, tasks=4)).result() == [6]
        with pytest.raises(gridspan.JobFailed, match="ZeroDivisionError"):
            lease.submit(lambda _: 1 / 0, save=False, **ONE).result()


def test_an_unsaved_step_waits_for_a_job_that_it_reads():
    with gridspan.lease(slots=1) as lease:
        first = lease.submit(lambda _: time.sleep(2) or [7], **ONE)
        job = dict(ONE, tasks=None, input=first, split="bytes:8", broadcast={"same": first}, save=False)
        step = lease.submit(lambda chunk: chunk.array("i8") * numpy.fromfile(chunk.files["same"], "i8"), **job)
        assert step.result() == [49]
        with pytest.raises(gridspan.InvalidJob, match="saved job"):
            lease.submit(lambda _: b"a", tasks=1, save=False, intermediate=True)


def test_kernels_stay_warm_and_steps_are_refused_once_the_lease_has_ended():
    def born(_):
        return [int(os.environ.setdefault("BORN", str(time.time_ns())))]

    with gridspan.lease(slots=1, sites="west") as lease:
        assert len({lease.submit(born, save=save, **ONE).result()[0] for save in (False, True, False)}) == 1
        with pytest.raises(gridspan.InvalidJob, match="saved job"):
            lease.submit(born, save=False, id="named", **ONE)
        assert lease.submit(lambda _: time.sleep(600), save=False, **ONE).cancel()
        endless = lease.submit(lambda _: time.sleep(600), save=False, **ONE)
        subprocess.run(["gridspan", "cancel", lease.id], check=True)
        with pytest.raises(gridspan.Refused, match="the lease has ended"):
            endless.result()
        with pytest.raises(gridspan.Refused, match="the lease has ended"):
            lease.submit(born, **ONE)
    for wrong in ({"slots": 0}, {"slots": 1, "gpus": 1}):
        with pytest.raises(gridspan.InvalidJob):
            gridspan.lease(**wrong)


def test_a_steps_output_spares_a_file_that_only_its_kernel_names() -> None:
    model = Path("steps-model.bin").absolute()
    model.write_text("fast")
    backwards = str(model)[::-1]

    def measure(_: gridspan.Chunk) -> list[int]:
        return [len(Path(backwards[::-1]).read_text())]

    with gridspan.lease(slots=1, sites="north") as lease:
        with pytest.raises(gridspan.InvalidJob, match="would replace it"):
            lease.submit(measure, save=False, output=model, **ONE).result()
        for _ in range(2):
            assert lease.submit(measure, save=False, output="steps-length.bin", **ONE).result() == [4]


def test_an_unsaved_step_that_hangs_at_the_leases_only_site_ends_at_the_others() -> None:
    with gridspan.lease(slots=1) as lease:
        leased = list(lease.sites)

        def hangs_there(chunk: gridspan.Chunk) -> list[int]:
            if chunk.site in leased:
                time.sleep(600)
            return [1]

        assert lease.submit(hangs_there, save=False, **dict(ONE, tasks=6)).result(300) == [6]


def test_an_unsaved_step_fails_as_a_saved_one_does_if_this_machine_has_another_version_of_a_file() -> None:
    table = Path("steps-table").absolute()
    table.write_text("old")
    script = f"""import gridspan
with gridspan.lease(slots=1, sites="north") as lease:
    step = lease.submit(lambda _: [len(open({str(table)[::-1]!r}[::-1]).read())], save=False, **{ONE})
    print(step.result()[0])"""
    for own, words in ("old", "3\n"), ("newer", "this machine has another version"):
        Path("steps-own").write_text(own)
        shell = f'mount --bind steps-own {table} && exec "$@" 2>&1'
        command = ["unshare", "-rm", "sh", "-c", shell, "sh", sys.executable, "-c", script]
        assert words in subprocess.run(command, stdout=subprocess.PIPE, text=True, check=False).stdout


def test_an_unsaved_step_is_refused_if_its_glob_has_lost_a_file_since_a_job_from_another_home(tmp_path):
    os.mkdir("line")
    for shot in "1234":
        Path("line", shot).write_text(shot)
    laptop = shutil.copytree(os.environ["GRIDSPAN_HOME"], tmp_path / "laptop")
    job = ["gridspan", "run", "-i", "line/*", "--split", "file", "--reduce", "concat", "-o", tmp_path / "out", "--", "cat"]
    subprocess.run(job, env=os.environ | {"GRIDSPAN_HOME": str(laptop)}, check=True)
    os.remove("line/2")
    step = {"input": "line/*", "split": "file", "dtype": "i8", "shape": 1, "software": False, "save": False}
    with gridspan.lease(slots=2) as lease, pytest.raises(gridspan.InvalidJob, match="lost files"):
        lease.submit(lambda chunk: numpy.ones(1, "i8"), **step).result()


def test_each_job_has_the_software_as_it_is_unless_its_lease_has_fixed_that(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    software = tmp_path / "software"
    software.mkdir()
    # Smaller software is packed anew for every job.
    (software / "table").write_bytes(bytes(8 << 20))
    (software / "version").write_bytes(b"1")

    def version(_):
        return [int(Path(os.environ["GRIDSPAN_SOFTWARE"], "version").read_text())]

    job = {"tasks": 1, "dtype": "i8", "shape": 1, "sites": "north", "warm": True}
    with gridspan.lease(slots=1, software=software) as lease:
        for expected in (1, 2, 3):
            # A submission that finds the same files as the last begins to watch them, and the next relies on that.
            for _ in range(3):
                assert gridspan.submit(version, software=software, **job).result() == [expected]
            assert lease.submit(version, **job).result() == [1]
            numpy.memmap(software / "version", "u1", "r+")[0] += 1
