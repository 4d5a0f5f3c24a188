#!/usr/bin/env python3
"""A site is lost, and some outputs of an intermediate job are computed again. The repair numbers its own chunks from 0,
and `logs --chunk` then takes those for the whole job's. CONTROL=1: no site is lost."""
import re

from lib import *

def case():
    with Lab(topology(slots=2)) as lab:
        lab.must("a", "submit", "--id", "clean", "--tasks", 24, "--reduce", "concat", "--intermediate", "--", "sh", "-c", "sleep 1; echo shot $GRIDSPAN_CHUNK | tee /dev/stderr")
        lab.must("a", "wait", "clean")
        rows = [row.split() for row in lab.must("a", "chunks", "clean").stdout.splitlines()[1:]]
        lost = next(site for site in "bc" if site != rows[0][3])
        if not CONTROL: lab.event(do="kill", what="site", site=lost); need(until(lambda: lab.status("a", "clean"), 30), "no scheduler")
        lab.must("a", "run", "--input", "job:clean", "--split", "file", "--reduce", "concat", "--output", lab.files / "image", "--", "cat")
        for chunk in range(3):
            shots = set(re.findall(r"shot (\d+)", said := lab.must("a", "logs", "clean", "--chunk", chunk).stdout))
            if shots - {str(chunk)}: return f"`logs --chunk {chunk}` gives {said.splitlines()[:2]}"

main(case)
