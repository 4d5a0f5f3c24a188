#!/usr/bin/env python3
"""A long-lived script prints a line for each shot, and writes its picks through the library. The first shots have none.
CONTROL=1: the first shot has a pick."""
from lib import *
def case():
    with tempfile.TemporaryDirectory(dir=os.environ.get("WORK_PARENT", Path.home())) as top:
        write(f"{top}/picker", f"#!{os.environ['WHEEL_VENV']}/bin/python\nimport gridspan\nfor chunk in gridspan.chunks():\n    print('shot', chunk.number)\n"
              f"    chunk.write([7] if chunk.number == {0 if CONTROL else 2} else [], 'u1')\n", 0o755)
        r = sp.run([G, *shlex.split("run --local -j 1 --tasks 3 --long-lived --reduce concat -o out -- ./picker")], cwd=top, capture_output=True, text=True, timeout=100, check=False)
        if "standard output" in r.stderr: defect(f"exit {r.returncode}: {last(r.stderr)}")
        need(r.returncode == 0 and Path(top, "out").read_bytes() == b"\7", r.stderr)
main(case)
