#!/usr/bin/env python3
"""Site b gives visitors 4 of its 12 cores. A visitor's 4 ranks go on working while rank 0 runs a divisible job.
CONTROL=1: she submits that job herself, beside the ranks."""
from lib import *


def case():
    c = Consortium({"b": (1, 1, 3)}, cores=4)
    c.policy("b-g0", '[[allow]]\nsites = ["b"]\n[[allow]]\ncores = 4\n')
    write("work/busy", f"#!/bin/sh\nmktemp {c.gates}/$1.XXXXXX\nuntil [ -e {c.gates}/go ]; do sleep 0.1; done\n", 0o755)
    job = "submit --id child --sites b --tasks 8 --reduce concat -- ./busy chunk"
    write("work/program", "#!/bin/sh\n" + f'[ "$OMPI_COMM_WORLD_RANK" != 0 ] || gridspan {job}\n' * (not CONTROL) + "exec ./busy rank\n", 0o755)
    ranks = subprocess.Popen(["gridspan", "mpirun", "--sites", "b", "-n", "4", "./program"], cwd="work", env={**os.environ, **c.environment("ada@a")}, stdin=subprocess.DEVNULL, stdout=subprocess.DEVNULL)
    count = lambda kind: len(glob.glob(f"{c.gates}/{kind}.*"))
    until("the ranks work", lambda: count("rank") == 4)
    if CONTROL:
        c.work("ada@a", *job.split(), cwd="work")
    within(15, lambda: count("chunk") >= 4)
    chunks, listed = count("chunk"), sum(it["cores"] for it in c.running("b-g0"))
    write(c.gates + "/go", "")
    require(ranks.wait(60) == 0, "the MPI job failed")
    c.work("ada@a", "wait", "child")
    if chunks:
        return f"under `cores = 4`, 4 ranks and {chunks} chunks ran at once, and `site jobs` showed {listed} cores"


main(case)
