#!/usr/bin/env python3
"""A job with `--costs` has read the 4 chunks of another job's result, which is then removed. The command with
`--expect-chunks 5` must be refused. CONTROL=1: the other job is not removed."""
from lib import *

def case():
    with Lab(topology()) as lab:
        (lab.files / "costs").write_text("1\n2\n3\n4\n")
        lab.must("a", "submit", "--id", "clean", "--tasks", 1, "--reduce", "concat", "--", "head", "-c", 400000, "/dev/urandom")
        job = ["run", "--id", "image", "--input", "job:clean", "--split", "bytes:100000", "--costs", lab.files / "costs", "--reduce", "concat", "--output", lab.files / "image"]
        lab.must("a", *job, "--", "md5sum")
        if not CONTROL: lab.must("a", "remove", "clean")
        if lab.at("a", *job, "--expect-chunks", 5, "--", "md5sum").returncode == 0: return "--expect-chunks 5 exits 0 with the result of 4 chunks"

main(case)
