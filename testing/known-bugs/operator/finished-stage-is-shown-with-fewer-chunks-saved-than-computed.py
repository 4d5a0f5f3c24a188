#!/usr/bin/env python3
"""`stage` succeeds only once every copy is whole. `status` then shows all of its chunks as saved.

CONTROL=1 looks at an ordinary job on the same survey.
"""
import re
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(400_000))
    survey = ["-i", "surveys/shots", "--split", "bytes:20000"]
    for name in "stuvwxyz":
        if CONTROL:
            c.work("ada", "a", "run", "--id", name, *survey, "--reduce", "concat", "-o", "out", "--", "cat")
        else:
            c.work("ada", "a", "stage", "--name", name, *survey)
    time.sleep(5)
    for name in "stuvwxyz":
        said = c.work("ada", "a", "status", name if CONTROL else f"stage:{name}").stdout.splitlines()
        if re.findall(r"(\d+) saved", said[0]) != ["20"]:
            return f"{said[0]}; {said[-1]}"


main(case)
