#!/usr/bin/env python3
"""`gridspan run 2031-05-04_22:00/night.toml`, whose paths are relative to it. CONTROL=1: the folder's name has no colon."""
from lib import *
def case():
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as top:
        folder = "2031-05-04_2200" if CONTROL else "2031-05-04_22:00"
        write(f"{top}/{folder}/shot.in", "shot\n")
        write(f"{top}/{folder}/night.toml", 'input = "*.in"\nsplit = "file"\nreduce = "concat"\noutput = "image"\nkernel = ["cat"]\n')
        r = sp.run(["gridspan", "run", "--local", f"{folder}/night.toml"], cwd=top, capture_output=True, text=True, check=False)
        if r.returncode: defect(f"exit {r.returncode}: {last(r.stderr)}")
main(case)
