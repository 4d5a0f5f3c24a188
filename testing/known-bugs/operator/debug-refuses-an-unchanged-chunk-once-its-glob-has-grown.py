#!/usr/bin/env python3
"""After a job, one more shot arrives and the folder gets a `chmod -R`. No byte that the job read has changed, so `debug` brings its chunk.

CONTROL=1 has no new shot.
"""
from lib import *


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    subprocess.run("echo one >surveys/1.su; echo two >surveys/2.su", shell=True, check=True)
    c.work("ada", "a", "run", "--id", "night", "--input", "surveys/*.su", "--split", "file", "--reduce", "concat", "--output", "out", "--", "cat")
    subprocess.run(("" if CONTROL else "echo three >surveys/3.su; ") + "chmod -R a+rX surveys", shell=True, check=True)
    done = c.work("ada", "a", "debug", "night", 0, "--output", "shot", check=False)
    if done.returncode:
        return f"debug exits {done.returncode}: {done.stderr.strip()}"


main(case)
