#!/usr/bin/env python3
"""The kernel runs the C compiler, as Devito does, on a system whose /lib is a link. Nothing changes, yet /lib is said to have.
CONTROL=1: it compiles nothing."""
from lib import *
KERNEL = "#!/bin/sh\nset -e\n" + ("" if CONTROL else "echo 'int main(void) { return 0; }' | cc -xc -\n") + "grep -v $1\n"
def case():
    need(Path("/lib").is_symlink(), "/lib is no link here")
    with Lab(nodes={"a": 1, "b": 0, "c": 0}, slots=2) as L:
        write(L.dir("a") / "k", KERNEL, 0o755); write(L.dir("a") / "shots", "1\n2\n3\n4\n")
        run, seen = "gridspan run --input shots --split bytes:2 --reduce concat -o out", []
        need(L.sh("a", f"{run} --id bad -- ./k 4").returncode == 1, "the bad shot did not fail the job")
        L.must("a", f"{run} --id good --incremental series -- ./k 5")
        for what, line in ("resume", "gridspan resume bad --skip-failed 1"), ("--id", f"{run} --id good --incremental series -- ./k 5"):
            r = L.sh("a", line)
            if r.returncode: need("has changed" in r.said, r.said); seen.append(f"{what} exits {r.returncode}")
        L.must("a", f"{run} --id next --incremental series -- ./k 5")
        if not (reused := L.status("a", "next").get("reused")): seen.append(f"--incremental reuses {reused}")
        if seen: defect(f"{', '.join(seen)}: {last(r.said, 150)}")
main(case)
