#!/usr/bin/env python3
"""Bob fetches Ada's shared MPI job into a folder in which he has a file of the same name as one of the job's.
CONTROL=1: the job's owner fetches it there."""
from lib import *


def case():
    c = Consortium()
    os.mkdir("work")
    for job, file in [("monday", "energy.txt"), ("tuesday", "other.txt")]:
        c.work("ada@a", "mpirun", "--id", job, "-n", 1, "sh", "-c", f"echo {job} >{file}", cwd="work")
        c.work("ada@a", "share", job, "bob@b")
    write("results/energy.txt", "his own\n")
    user, prefix = ("ada@a", "") if CONTROL else ("bob@b", "ada@a/")
    first, _again, other = (c.work(user, "fetch", prefix + job, "-o", "results", check=False) for job in ["monday", "monday", "tuesday"])
    require(first.returncode == 5 and read("results/energy.txt") == b"monday\n", first)
    seen = []
    if not any(read(it) == b"his own\n" for it in glob.glob("results/*")):
        seen.append("his file is not kept beside the job's: " + first.stderr.strip().replace(c.folder + "/", "").split("results: ")[-1].split(" Fix")[0])
    if other.returncode:
        seen.append(f"another shared job, which meets no file of his, then exits {other.returncode} and brings {'its file' if os.path.exists('results/other.txt') else 'nothing'}")
    return " And ".join(seen)


main(case)
