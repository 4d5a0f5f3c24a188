#!/usr/bin/env python3
"""A job with `--costs` has read another job's result, and is done. The other job is removed. The same command must
still attach, as it does once input files have been deleted. CONTROL=1: without `--costs`."""
from lib import *

def case():
    with Lab(topology()) as lab:
        (lab.files / "costs").write_text("1\n2\n3\n4\n")
        lab.must("a", "submit", "--id", "clean", "--tasks", 1, "--reduce", "concat", "--", "head", "-c", 400000, "/dev/urandom")
        job = ["run", "--id", "image", "--input", "job:clean", "--split", "bytes:100000", *([] if CONTROL else ["--costs", lab.files / "costs"]), "--reduce", "concat", "--output", lab.files / "image", "--", "md5sum"]
        lab.must("a", *job); lab.must("a", *job); lab.must("a", "remove", "clean")
        again = lab.at("a", *job)
        if again.returncode: return f"exit {again.returncode}: {again.stderr.strip()}"

main(case)
