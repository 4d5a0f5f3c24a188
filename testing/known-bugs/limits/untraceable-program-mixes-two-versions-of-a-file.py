#!/usr/bin/env python3
"""A kernel has a Python step whose timer keeps interrupting its calls, so it cannot be traced. The job has `--sites a`, and an installed
solver's table is written again in mid-job. CONTROL=1: that step is left out."""
from lib import *
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.apps / "table", "old\n"); cc(L.apps / "solver", f'#include <stdio.h>\nint main() {{ char w[9]; fscanf(fopen("{L.apps}/table", "r"), "%s", w); puts(w); }}')
        write(L.apps / "ticking", "#!/usr/bin/python3\nimport os, signal\nsignal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(0, .0002, .0002)\n"
              "for _ in range(20000): os.path.exists('/etc/passwd')\nsignal.setitimer(0, 0)\n", 0o755)
        r = with_a_change_half_way(L, f"{L.apps}/solver", lambda: write(L.apps / "table", "new\n"), "--sites a", before="" if CONTROL else f"{L.apps}/ticking")
        if r.returncode: return need("has changed" in r.said or "traced" in r.said, r.said)
        if len(set(r.rows)) > 1: defect(f"exit 0 with rows {r.rows}. All that the user is told: {last(r.said, 200)}")
main(case)
