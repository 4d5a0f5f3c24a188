#!/usr/bin/env python3
"""A table is replaced under a local job. A long shot has read the old one, and a short shot then reads the new one and ends first.
CONTROL=1: the long shot ends first."""
from lib import *
def case():
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as name:
        top = Path(name); table = write(top / "tables/gain", "old\n"); (top / "gates").mkdir()
        pause = ["sleep 2", ":"] if not CONTROL else [":", "sleep 2"]
        write(top / "kernel", f"#!/bin/sh\nset -e\ngate() {{ until [ -e {top}/gates/replaced ]; do sleep .05; done; }}\n"
              f"if [ $GRIDSPAN_CHUNK = 0 ]; then cat {table}; : >{top}/gates/read; gate; {pause[0]}\nelse gate; cat {table}; {pause[1]}; fi\n", 0o755)
        time.sleep(1)
        job = sp.Popen([G, *shlex.split("run --local -j 2 --tasks 2 --reduce concat -o out -- ./kernel")], cwd=top, stderr=sp.PIPE, text=True)
        has_read = until((top / "gates/read").exists, 30)
        write(top / "tables/next", "new\n").replace(table); write(top / "gates/replaced", "")
        said = job.communicate(timeout=60)[1]; need(has_read, said)
        if job.returncode == 0: defect(f"exit 0 with rows {(top / 'out').read_text().split()}")
        need("has changed" in said, said)
main(case)
