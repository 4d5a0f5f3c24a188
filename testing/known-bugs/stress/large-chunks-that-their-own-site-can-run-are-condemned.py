#!/usr/bin/env python3
"""Gateways have `disk_mib = 128`, and most of a job's 60 chunks have 200 MiB. The site that exports them has a node, which reads
them straight from their files, so the job must end well. CONTROL=1 confines the job to that site."""
from lib import *


def case():
    c = Consortium(settings="memory_mib = 16\ndisk_mib = 128")
    c.user("ada", "a-g0")
    for number in range(60):
        with open(f"surveys/shot{number}", "wb") as survey:
            survey.truncate((200 if number % 6 else 60) * MB)
    sites = ["--sites", "a"] if CONTROL else []
    done = c.work("ada", "a", "run", "--id", "shots", *sites, "--input", os.path.abspath("surveys/shot*"), "--split", "file",
                  "--reduce", "concat", "--output", "out", "--", "sh", "-c", "sleep .3; wc -c", check=False, limit=60)
    if "fits no gateway" in done.stderr:
        return done.stderr.splitlines()[-1].replace(c.folder, "")
    if done.returncode:
        raise SetupFailed(f"exit {done.returncode}: {done.stderr[-200:]}")


main(case)
