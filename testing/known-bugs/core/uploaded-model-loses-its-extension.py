#!/usr/bin/env python3
"""B4, P1. No fault. The kernel tells its model's format by the file's extension, as NumPy, Seismic Unix wrappers and most readers do.
The model lies in the user's home, which the site does not export. CONTROL=1: it lies in the export."""
from lib import *

KERNEL = '''#!/bin/sh
case $1 in *.gz) gzip -dc "$1";; *) cat "$1";; esac | od -An -v -tu1 | awk '{ for (i = 1; i <= NF; i++) sum += $i } END { print sum }'
'''

def case():
    with Lab(topology("abc", nodes=1)) as lab:
        model = (lab.dir("a") if CONTROL else lab.files) / "velocity.bin.gz"
        model.write_bytes(sp.run(["gzip"], input=bytes(range(200)) * 50, capture_output=True).stdout)
        job = ["--tasks", 2, "--broadcast", f"model={model}", "--reduce", "concat", "--", lab.program("migrate", KERNEL), "{model}"]
        lab.must("a", "run", "--local", "-o", lab.files / "reference", *job)
        r = lab.at("a", "run", "-o", lab.files / "image", *job)
        reference = (lab.files / "reference").read_text().split(); need(reference == ["995000"] * 2, f"--local gives {reference}")
        if r.returncode: return f"--local works, and the consortium exits {r.returncode}: {r.stderr[-200:]}"
        if (image := (lab.files / "image").read_text().split()) != reference: return f"exit 0 with {image}, where --local gives {reference}"
main(case)
