#!/usr/bin/env python3
"""Sites a and b have the very same two packages at the same paths, in another order on PATH. Each package has an etc/settings.
CONTROL=1: the order is the same."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for name in "tool", "other":
            write(L.apps / name / "bin" / name, f"#!/bin/sh\ncat {L.apps / name}/etc/settings\n", 0o755)
            write(L.apps / name / "etc/settings", name + "\n")
        for site, order in ("a", "tool other"), ("b", "tool other" if CONTROL else "other tool"):
            L.kernel_env(site, "PATH=" + "".join(f"{L.apps / it}/bin:" for it in order.split()) + "/usr/bin:/bin")
        r = L.at_both("job", "tool", tasks=12)
        need(r.returncode == 0, r.said)
        if r.rows != {"a tool", "b tool"}: defect(f"b computes nothing, though it reads the same files: {last(r.said, 400)}")
main(case)
