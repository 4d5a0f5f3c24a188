#!/usr/bin/env python3
"""A job file has a few lines of shell in a multi-line string, and is saved with Windows' line ends. CONTROL=1: with Linux's."""
from lib import *
JOB = """input = "picks"
split = "file"
reduce = "concat"
output = "out"
kernel = ["sh", "-c", '''
grep -v dead
''']
"""
def case():
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as top:
        write(f"{top}/picks", "live\ndead\n"); write(f"{top}/night.toml", JOB if CONTROL else JOB.replace("\n", "\r\n"))
        r = sp.run(["gridspan", "run", "--local", "night.toml"], cwd=top, capture_output=True, text=True, check=False)
        if r.returncode: return need(r.returncode == 2 and "line ends" in r.stderr, r.stderr)
        if (rows := Path(top, "out").read_text().split()) != ["live"]: defect(f"exit 0 with the rows {rows}")
main(case)
