#!/usr/bin/env python3
"""Both sites have the very same script, which names one environment's Python. Site a has it in that environment, and site b has a copy
in a folder of its own. CONTROL=1: so has site a."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        sp.run(["/usr/bin/python3", "-m", "venv", "--without-pip", L.apps / "env"], check=True)
        for site, prefix in ("a", L.apps / ("a" if CONTROL else "env")), ("b", L.apps / "b"):
            write(prefix / "bin/tool", f"#!{L.apps}/env/bin/python3\nprint('new')\n", 0o755)
            L.kernel_env(site, f"PATH={prefix}/bin:/usr/bin:/bin")
        r = L.at_both("job", "tool", tasks=12)
        need(r.returncode == 0, r.said)
        if r.rows != {"a new", "b new"}: defect(f"b computes nothing: {last(r.said, 400)}")
main(case)
