#!/usr/bin/env python3
"""The site's folder of software is reached through a link, as /apps often is. The same job is run again under its id.
CONTROL=1: the command names the folder itself."""
from lib import *
def case():
    lab = Lab(nodes={"a": 1, "b": 0, "c": 0})
    link = lab.root / "link"; link.symlink_to(lab.apps); lab.up += ["--readable", link]
    with lab as L:
        write(L.apps / "solver", "#!/bin/sh\necho 1\n", 0o755)
        line = f"gridspan run --id night --tasks 2 --reduce concat -o out -- sh -c {L.apps if CONTROL else link}/solver"
        L.must("a", line)
        r = L.sh("a", line)
        if r.returncode: need("has changed" in r.said, r.said); defect(f"exit {r.returncode}, though nothing has changed: {last(r.said)}")
main(case)
