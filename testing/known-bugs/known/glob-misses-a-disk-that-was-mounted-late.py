#!/usr/bin/env python3
"""Half of a survey is on one host's own disk, which was mounted under the site's shared export after its daemon started.
A job finds all of it. Then that host is down, and another user runs the same job. CONTROL=1: the host stays up.
VARIANT=link: the shared export has a link to a folder that is empty on the other hosts."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        own, survey = L.host("a", "host0") / "export/part2", L.dir("a") / "survey"
        for i in range(5): write(survey / f"part1/shot{i}", f"{i}\n"); write(own / f"shot{i + 5}", f"{i + 5}\n")
        if os.environ.get("VARIANT") == "link":
            (survey / "part2").symlink_to(own)
            for gateway in L.hosts("a", "gateway"): L.on_host("a", gateway, f"mkdir -p {own}", role="gateway")
        else: (survey / "part2").mkdir(); L.on_host("a", "host0", f"mount --bind {own} {survey}/part2")
        run = f"gridspan run -i '{survey}/part*/shot*' --split file --reduce concat -o out -- cat"; shots = lambda: len((L.dir("a") / "out").read_text().split())
        L.must("a", run, user="ada"); need(shots() == 10, "the whole survey was not found while all hosts were up")
        if not CONTROL: L.event(do="kill", what="host", site="a"); time.sleep(5)
        r = L.sh("a", "rm -f out; " + run, user="bob"); need(r.returncode != 137, "the job did not end"); need(r.returncode == 0 or not CONTROL, r.said)
        if r.returncode == 0 and shots() != 10: defect(f"exit 0 with {shots()} of 10 shots while their host is down{'' if 'warning' in r.said else ', and no warning'}")
main(case)
