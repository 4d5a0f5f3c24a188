#!/usr/bin/env python3
"""Ranks read a table that is installed on the nodes. Their allocation ends, the table is changed, and the same command
is given again. What cannot be confirmed must give exit 3, as it does under `run`. CONTROL=1: the nodes stay, and it is refused."""
from lib import *


def case():
    table = write("installed/table", "1500\n")
    c = Consortium(node=f', readable = ["{os.path.dirname(table)}"]')
    write("work/solver.py", f'print(3 * int(open("{table[:-9]}" + "{table[-9:]}").read()))\n')
    run = lambda: c.work("ada@a", "mpirun", "--id", "j", "-n", 1, "/usr/bin/python3", "solver.py", cwd="work", check=False)
    other = lambda: c.work("ada@a", "run", "--id", "k", "--tasks", 1, "--reduce", "concat", "-o", "out", "--", "/usr/bin/python3", "-c", read("work/solver.py").decode(), check=False)
    require((done := run()).returncode == 0 and done.stdout.strip() == "4500", done)
    require((done := other()).returncode == 0, done)
    if not CONTROL:
        for host in c.nodes:
            c.down(host)
        until("the nodes have gone", lambda: not any(it["nodes"] for it in c.status("ada@a")["sites"]))
    write(table, "22000\n")
    if (done := run()).returncode == 0 and done.stdout.strip() == "4500":
        return f"`mpirun` exits 0 with the old 4500, where the new table gives 66000, and says {done.stderr.strip()!r}; `run` exits {other().returncode}"
    require(done.returncode == 2 and "has changed" in done.stderr or done.returncode == 3 and "no node" in done.stderr, done)


main(case)
