#!/usr/bin/env python3
"""The gateway exports a folder whose rules admit only ada. A compute node mounts one of its subfolders, and exports that. "A file obeys all the exports above it",
so bob must get nothing of it.

MODE=link has the node export the same folder, whose file of rules is a link that leads nowhere ("A file of rules that cannot be read allows nothing").
CONTROL=1 has the node export the same folder, with a plain file of rules.
"""
from lib import *

LINK = os.environ.get("MODE") == "link"


def case():
    c = Consortium()
    os.mkdir("surveys/north")
    open("surveys/north/shot1", "w").write("oil\n")
    if LINK and not CONTROL:
        os.symlink(f"{c.folder}/not-mounted/rules.toml", "surveys/gridspan-export.toml")
    else:
        open("surveys/gridspan-export.toml", "w").write('users = ["ada"]\n')
    c.down("a-n0")
    c.up("a-n0", "--export", "surveys" if CONTROL or LINK else "surveys/north")
    c.user("bob", "b-g0")
    time.sleep(2)
    for name in ["north/shot1", "shot1"]:
        done = c.work("bob", "b", "run", "--input", f"a:{name}", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat", check=False)
        if done.returncode == 0:
            return f"bob's job on a:{name} exits 0 with {open('out').read()!r}"
        say(done.stderr.strip()[-200:])


main(case)
