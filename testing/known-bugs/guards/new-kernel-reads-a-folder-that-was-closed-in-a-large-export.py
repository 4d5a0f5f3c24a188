#!/usr/bin/env python3
"""An export has 40,000 folders. One below them gets a file of rules that bars Bob. Ten seconds later he starts a job whose kernel opens it.
CONTROL=1: the export has no other folders."""
from lib import *


def case():
    for shot in range(0 if CONTROL else 40000):
        os.makedirs(f"surveys/public/shot{shot}")
    survey = write("surveys/clients/north/2026/survey", "private\n")
    time.sleep(4)
    c = Consortium(sites={"a": (1, 1, 0)})
    c.join("a-n0", "--export", c.surveys)
    until("the node works", lambda: c.work("ada@a", "run", "--tasks", "1", "--sites", "a", "--reduce", "concat", "--", "echo", check=False).returncode == 0)
    c.rules('users = ["ada"]\n', under="clients/north/2026")
    refused = c.work("bob@b", "run", "--input", "a:" + survey, "--split", "file", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    require(refused.returncode == 3, f"the rule is not in force: {refused}")
    time.sleep(10)
    c.work("bob@b", "run", "--tasks", "1", "--sites", "a", "--reduce", "concat", "-o", "copy", "--", "sh", "-c", f"cd {c.surveys}; cat clients/north/2026/survey; echo end")
    if b"private" in read("copy"):
        return "a job that began 10 s after its user was barred from a folder has read it"


main(case)
