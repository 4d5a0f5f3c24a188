#!/usr/bin/env python3
"""An export allows the sites b, c and d, and its survey is staged at b and c. Then d is removed. Jobs that give no `--sites` must run at the
other two, on the files and on the stage.

CONTROL=1: the rules do not name d.
"""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (1, 1, 1), "d": (1, 0, 1)})
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(1 << 20))
    with open("surveys/gridspan-export.toml", "w") as file:
        file.write(f"sites = {json.dumps(list('bc' if CONTROL else 'bcd'))}\n")
    shots = ["--input", "surveys/shots", "--split", "bytes:100000"]
    c.work("ada", "a", "stage", "--name", "monday", *shots, "--sites", "b,c")
    for order in ["drain", "dismiss"]:
        c.order("a-g0", order, "d", root=True)
    c.each(c.hosts("d"), c.down)
    c.work("ada", "a", "renew")
    copy = ["--reduce", "concat", "--output", "copy", "--", "cat"]
    jobs = [c.work("ada", "a", "run", *source, *copy, check=False) for source in [shots, ["--input", "stage:monday"]]]
    c.work("ada", "a", "run", "--input", "stage:monday", "--sites", "b,c", *copy)
    if failed := [job for job in jobs if job.returncode]:
        return f"{len(failed)} of 2 jobs exit {failed[0].returncode}: {failed[0].stderr.strip()}"


main(case)
