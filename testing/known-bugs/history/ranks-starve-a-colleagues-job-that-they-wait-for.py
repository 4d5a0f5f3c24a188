#!/usr/bin/env python3
"""Ranks hold all slots, and wait for a job that a colleague has shared with their user. Each waits for the other for ever.
CONTROL=1: the job is the user's own."""
from lib import *

def case():
    with Lab(topology(), "--readable", Path(G).resolve().parent) as lab:
        ada, bo = lab.home("a", "ada@a"), lab.home("b", "bo@b"); owner, name = (ada, "tables") if CONTROL else (bo, "bo@b/tables")
        night = lab.program("night.sh", f"echo begun; sleep 8; {G} wait {name} 2>&1 | tail -1\n")
        ranks = lab.spawn("a", "gridspan", "mpirun", "-n", 6, "sh", night, t=70, home=ada); need(ranks.stdout.readline() == "begun\n", "the ranks did not start")
        lab.must("a", "submit", "--id", "tables", "--tasks", 2, "--reduce", "concat", "--", "echo", "table", home=owner)
        if not CONTROL: lab.must("a", "share", "tables", "ada@a", home=bo)
        if ranks.wait() == 137: return f"after 70 s: {lab.must('a', 'status', name, home=ada).stdout.splitlines()[-1]}"
        need("Done" in (said := ranks.stdout.read()), said)

main(case)
