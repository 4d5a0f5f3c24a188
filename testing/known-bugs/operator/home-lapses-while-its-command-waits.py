#!/usr/bin/env python3
"""With a short --certificate-life, a command that waits for a longer job must keep its user's certificate renewed.

CONTROL=1: the job is short.
"""

from lib import CONTROL, Consortium, main


def case():
    consortium = Consortium(init=["--certificate-life", "20s"])
    consortium.user("ada", "a-g0")
    consortium.wait_for_nodes("ada", "a")
    with open("surveys/shots", "w") as survey:
        survey.write("the survey")
    job = ["--input", "surveys/shots", "--split", "file", "--reduce", "concat", "--output", "image"]
    kernel = f"sleep {1 if CONTROL else 25}; head -c 3000000 /dev/zero"
    done = consortium.work("ada", "a", "run", *job, "--", "sh", "-c", kernel, check=False)
    renewed = consortium.work("ada", "a", "renew", check=False)
    if done.returncode or renewed.returncode:
        return f"run exits {done.returncode}, and then renew {renewed.returncode}: {renewed.stderr.strip()}"
    return None


main(case)
