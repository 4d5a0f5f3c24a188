#!/usr/bin/env python3
"""Each site has a virtual environment under a prefix of its own, with a script that names that environment's Python, as pip writes it.
CONTROL=1: the script finds Python on PATH."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site in "ab":
            prefix = L.apps / site
            sp.run(["/usr/bin/python3", "-m", "venv", "--without-pip", prefix], check=True)
            write(prefix / "bin/tool", f"#!{'/usr/bin/env python3' if CONTROL else prefix / 'bin/python3'}\nprint('new')\n", 0o755)
            L.kernel_env(site, f"PATH={prefix}/bin:/usr/bin:/bin")
        r = L.at_both("job", "tool", tasks=12)
        need(r.returncode == 0, r.said)
        if r.rows != {"a new", "b new"}: defect(f"b computes nothing: {last(r.said, 400)}")
main(case)
