#!/usr/bin/env python3
"""A survey is staged, and one of its two folders is then archived. The export's owner leaves ada out of `users` by mistake, and mends that.
She may read the export again, so she must get her stage back too: it has the only copy of that folder's shots.

CONTROL=1 leaves the folder where it is.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    whole = b""
    for line in "12":
        os.mkdir(f"surveys/line{line}")
        whole += (shots := os.urandom(400000))
        with open(f"surveys/line{line}/shots", "wb") as file:
            file.write(shots)
    c.work("ada", "a", "stage", "--name", "monday", "--input", "surveys/line*/shots", "--split", "bytes:100000")
    if not CONTROL:
        shutil.rmtree("surveys/line1")

    def allow(users):
        with open("rules", "w") as file:
            file.write(f"users = {json.dumps(users)}\n")
        os.rename("rules", "surveys/gridspan-export.toml")

    def read(*source):
        return c.work("ada", "a", "run", "--input", *source, "--reduce", "concat", "--output", "copy", "--", "cat", check=False)

    allow(["bob"])
    until("she is barred", lambda: read("stage:monday").returncode == 3)
    allow(["bob", "ada"])
    until("she may read the export", lambda: read("surveys/line2/shots", "--split", "bytes:100000").returncode == 0)
    if within(30, lambda: read("stage:monday").returncode == 0, pause=3):
        return None if digest("copy") == hashlib.sha256(whole).hexdigest() else "a job on the stage exits 0 with other bytes"
    return f"30 s after the bar was lifted, a job on the stage says: {read('stage:monday').stderr.strip()}"


main(case)
