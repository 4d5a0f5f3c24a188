#!/usr/bin/env python3
"""Half a survey is on a gateway's own disk. Its host freezes, and the operator forgets it at once. It runs again for 1.5 s,
and then freezes again. A user's first glob must be refused. The freeze must fall early in the five seconds
between two announcements, so there are several rounds. CONTROL=1: it is back for seven seconds."""
from lib import *
def case():
    with Lab(nodes=1) as L:
        for host, name in (("gateway0", "part1"), ("gateway1", "part2")): write(L.host("a", host) / "export" / name, name + "\n")
        def run(user):
            r = L.sh("b", "gridspan run -i 'a:part*' --split file --reduce concat -o out -- cat", user=user)
            r.rows = r.returncode == 0 and (L.dir("b") / "out").read_text().split(); return r
        need(until(lambda: run("ada").rows == ["part1", "part2"], 20), "the glob lacks a part")
        pid, forget = L.pid("a", "gateway1", "gateway"), lambda: L.operator("a", "forget a-gateway1")
        for round in range(1 if CONTROL else 4):
            os.kill(pid, signal.SIGSTOP); need(until(lambda: forget().returncode == 0, 20), "it was not forgotten")
            os.kill(pid, signal.SIGCONT); time.sleep(7 if CONTROL else 1.5)
            os.kill(pid, signal.SIGSTOP); time.sleep(3); r = run(f"u{round}"); os.kill(pid, signal.SIGCONT)
            if r.rows: defect(f"the gateway was back for 1.5 s, and a glob then exits 0 with only {r.rows}")
            need(r.returncode == 3, r.said); time.sleep(5.3)
main(case)
