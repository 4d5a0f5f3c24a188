#!/usr/bin/env python3
"""Two MPI jobs of one user, at sites a and b, wait for one job, which needs site b. Only one of them lends it nodes, so all
three wait for ever. CONTROL=1: there is no MPI job at a."""
from lib import *

def case():
    with Lab(topology(), "--readable", Path(G).resolve().parent) as lab:
        job = "--id tables --sites b --tasks 2 --reduce concat -- echo table"; runs = []
        for site in "b" if CONTROL else "ba":
            work = lab.dir(site) / "work"; work.mkdir(); delay = 8 if site == "b" else 0
            (work / "night.sh").write_text(f"echo begun; sleep {delay}; {G} submit {job} && {G} wait tables 2>/dev/null\n")
            runs.append(lab.spawn(site, "sh", "-c", f"cd {work} && exec gridspan mpirun --sites {site} -n 2 sh night.sh", t=75)); need(runs[-1].stdout.readline() == "begun\n", "the ranks did not start")
        if any(run.wait() for run in runs): return f"after 75 s: {lab.must('a', 'status', 'tables').stdout.splitlines()[-1]}"

main(case)
