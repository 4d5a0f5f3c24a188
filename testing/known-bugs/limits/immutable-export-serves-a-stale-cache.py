#!/usr/bin/env python3
"""An export in memory is declared `immutable`. Between two jobs a tool maps the survey, scales it in place (it reads each page and
then writes it), and exits. On tmpfs that changes no time. CONTROL=1: the export is not declared so."""
from lib import *
def case():
    own_memory_folders("/dev/shm"); os.environ["WORK_PARENT"] = "/dev/shm"
    with Lab(nodes=1) as L:
        if not CONTROL: write(L.dir("a") / "gridspan-export.toml", "immutable = true\n")
        survey = L.dir("a") / "survey"; survey.write_bytes(old := os.urandom(2_000_000)); time.sleep(2.5)
        run = "gridspan run --sites b -i survey --split bytes:200000 --reduce concat -o out -- cat"; L.must("a", run); time.sleep(1)
        with open(survey, "r+b") as file, mmap.mmap(file.fileno(), 0) as view: view[:] = bytes(it // 2 for it in view[:])
        L.must("a", run); got = (L.dir("a") / "out").read_bytes()
        if got != survey.read_bytes(): defect(f"exit 0, and the result is {'that of the survey before the change' if got == old else 'a mix'}")
main(case)
