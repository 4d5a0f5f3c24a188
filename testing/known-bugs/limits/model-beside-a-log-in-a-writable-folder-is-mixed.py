#!/usr/bin/env python3
"""Kernels read a model in a `writable` folder, and keep a log beside it. The command does not name it, and it is written again in mid-job.
CONTROL=1: they keep no log."""
from lib import CONTROL, Lab, defect, main, need, with_a_change_half_way, write


def case() -> None:
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as lab:
        model = write(lab.shared / "models/velocity", "old\n")
        log = "" if CONTROL else f"date >>{model.parent}/log;"
        run = with_a_change_half_way(lab, f"{log} cat {model}", lambda: write(model, "new\n"), "")
        if run.returncode:
            need("has changed" in run.said, run.said)
        elif len(set(run.rows)) > 1:
            defect(f"exit 0 with rows {run.rows}")


main(case)
