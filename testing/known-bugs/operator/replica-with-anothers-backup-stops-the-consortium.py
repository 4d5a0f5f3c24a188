#!/usr/bin/env python3
"""O5, B11. One replica of three is given a copy of another's data folder, as by the wrong backup, or to spare a thin link. It should refuse
that or join as a new one, and the other two should go on. CONTROL=1: it gets a copy of its own."""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 0), "c": (1, 1, 0)})
    c.user("bob", "a-g0")
    c.work("bob", "a", "run", "--id", "night", "--tasks", 2, "--reduce", "concat", "--output", "out", "--", "echo", "image")
    c.all_vote()
    subprocess.run(["cp", "-a", c.data("b-r0" if CONTROL else "a-r0"), "backup"])
    c.down("b-r0")
    shutil.rmtree(c.data("b-r0"))
    os.rename("backup", c.data("b-r0"))
    c.up("b-r0", check=False)
    time.sleep(5)
    if not within(30, lambda: not c.fetches("bob", "a", "night", digest("out"), limit=15)):
        return "the two sound replicas serve nothing, and one says: " + json.loads(c.log("a-r0").splitlines()[-1])["message"]


main(case)
