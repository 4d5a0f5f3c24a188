"""Unsaved steps, on a lab whose export lies outside /tmp, which each kernel has for itself."""

import os
import subprocess
import sys
import tempfile
from pathlib import Path

# Only north has the tables.
PROGRAM = """
import gridspan, numpy, os, time
folder = os.getcwd()
for number in range(4):
    numpy.array([1]).tofile(f"{folder}/{number}")
def shot(chunk):
    path = f"{folder}/{chunk.number}"
    return numpy.fromfile(path, "i8") if os.path.exists(path) else [0]
with gridspan.lease(slots=4) as lease:
    while len(lease.sites) < 3:
        time.sleep(0.1)
    print(lease.submit(shot, save=False, tasks=4, dtype="i8", shape=1, software=False).result())
"""


def test_an_unsaved_step_does_not_mix_sites_that_differ_in_its_chunks_own_tables():
    with tempfile.TemporaryDirectory(dir=Path.home(), ignore_cleanup_errors=True) as folder:

        def lab(*words):
            return subprocess.check_output(["gridspan", "lab", *words], env={**os.environ, "GRIDSPAN_LAB": folder})

        lab("up", Path(__file__).parents[1] / "sites.toml", "--hosts", "1")
        try:
            assert lab("exec", "north", "--", "timeout", "300", sys.executable, "-c", PROGRAM) == b"[4]\n"
        finally:
            lab("down")
