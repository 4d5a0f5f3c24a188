#!/usr/bin/env python3
"""A survey with a folder for each of 1,000 shots is staged, and then archived. Its site has 24 nodes. The export's owner then bars the stage's user,
who must be refused.
CONTROL=1: the folders stay."""
from lib import *


def case():
    c = Consortium({"a": (1, 1, 24)}, cores=1)
    for shot in range(1000):
        write(f"surveys/line/{shot}/shot", os.urandom(100))
    c.work("bob@b", "stage", "--name", "line", "--input", f"a:{c.surveys}/line/*/shot", "--split", "file", "--sites", "b,c", limit=200)
    if not CONTROL:
        shutil.rmtree("surveys/line")
    c.rules('users = ["ada"]\n')
    time.sleep(20)
    done = c.work("bob@b", "run", "--input", "stage:line", "--chunks", "0", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    if done.returncode == 0:
        return "20 s after he was barred, the user still reads the stage"
    require(done.returncode == 3, done.stderr)


main(case)
