#!/usr/bin/env python3
"""An export is declared `immutable`. A tool that has the survey mapped changes it between two jobs. CONTROL=1: it is not declared so.
The lab is put in /dev/shm, where no writing back can happen to change the times."""
from lib import *
import mmap
os.environ["WORK_PARENT"] = "/dev/shm"
def case():
    with Lab() as L:
        if not CONTROL: write(L.dir("a") / "gridspan-export.toml", "immutable = true\n")
        survey = L.dir("a") / "survey"; survey.write_bytes(os.urandom(2_000_000)); file = open(survey, "r+b"); mapped = mmap.mmap(file.fileno(), 0)
        mapped[:] = os.urandom(len(mapped)); time.sleep(2.5)
        run = "gridspan run --sites b -i survey --split bytes:200000 --reduce concat -o out -- cat"; L.must("a", run); time.sleep(1)
        stamp = survey.stat().st_mtime_ns; mapped[:] = os.urandom(len(mapped)); r = L.sh("a", run); need(r.returncode != 137, "the job did not end")
        if r.returncode == 0 and (L.dir("a") / "out").read_bytes() != survey.read_bytes(): defect("exit 0, and the result is that of the survey as it was before the change")
        need(CONTROL or survey.stat().st_mtime_ns == stamp, "Linux wrote the pages back meanwhile, so the times show the change")
main(case)
