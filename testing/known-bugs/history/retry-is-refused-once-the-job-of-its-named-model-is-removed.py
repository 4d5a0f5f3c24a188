#!/usr/bin/env python3
"""A job has broadcast one of another job's named results, and is done. The other job is removed, as `--keep` does.
The same command must still attach. It exits with 3, "for want of a majority", which says to try again, for ever.
CONTROL=1: the removed job had only one result."""
from lib import *

def case():
    with Lab(topology()) as lab:
        results = ["--reduce", "sum:u32", "--cells", 100000] if CONTROL else ["--result", "gradient=sum:u32:99999", "--result", "misfit=sum:u32"]
        lab.must("a", "run", "--id", "step1", "--tasks", 1, *results, "--output", lab.files / "step1", "--", "head", "-c", 400000, "/dev/urandom")
        job = ["run", "--id", "step2", "--tasks", 2, "--broadcast", "model=job:step1" + "/gradient" * (not CONTROL), "--reduce", "concat", "--output", lab.files / "step2", "--", "md5sum", "{model}"]
        lab.must("a", *job); lab.must("a", *job); lab.must("a", "remove", "step1")
        again = lab.at("a", *job)
        if again.returncode: return f"exit {again.returncode}: {again.stderr.strip()}"

main(case)
