#!/usr/bin/env python3
"""A site has one idle MPI rank and three free slots. Its leading gateway's disk hangs, and is named. It has a healthy second
gateway. A job with a model is then to run at that site. CONTROL=1: there is no MPI job. The lab is put in /dev/shm, which has no device that could be busy."""
from lib import *
os.environ["WORK_PARENT"] = "/dev/shm"
def case():
    with Lab(nodes={"a": 4, "b": 1, "c": 1}, options=["--sick-disks"]) as L:
        leader = lambda: [(x["leader"] or {}).get("name") for x in L.status("b").get("sites", []) if x["site"] == "a"]
        if not CONTROL:
            L.spawn("b", "gridspan mpirun --id ranks -n 1 --sites a sh -c 'echo up; sleep 300'", t=200)
            need(until(lambda: "up" in Path(L.children[-1].log.name).read_text(), 40), "the rank did not start")
        (L.dir("a") / "survey").write_bytes(os.urandom(4_000_000)); model = lambda: (L.dir("a") / "model").write_bytes(os.urandom(10_000_000))
        run = "gridspan run --sites a -i survey --split bytes:100000 --broadcast model=model --reduce concat -o out -- cat && cmp survey out"
        model(); L.must("a", run); sick = leader(); L.event(do="sick", what="leader", site="a", part="disk", mbit=0); time.sleep(10); model(); tries = []
        if not until(lambda: tries.append(L.sh("a", run, t=70)) or tries[-1].returncode == 0, 65):
            defect(f"a job of 2 s had not run 75 s after the hang (exits {[x.returncode for x in tries]}); the hung gateway {'still leads' if leader() == sick else 'no longer leads'}, "
                   f"and status names {len(L.status('b').get('sick', []))} sick part(s)")
main(case)
