#!/usr/bin/env python3
"""A named stage's chunks go to the nodes' caches, and a node that gives its allocation back hands none over.

Each site has a node with a cache folder, as docs/guide/caches.md describes. They leave by their idle limit, and the next
allocations are on other hosts. A job on the stage must still end. CONTROL=1: only the gateways have caches.
"""

import os
import subprocess

from lib import CONTROL, Consortium, digest, main, until


def allocate(consortium, host, *options):
    site = host.split("-")[0]
    invitation = consortium.order(f"{site}-g0", "invite", f"{site}/node").stdout
    cache = [] if CONTROL else ["--cache", os.path.abspath(f"{host}-cache") + "=100"]
    consortium.gs("join", "--home", consortium.home(host), *cache, "-", input=invitation)
    words = ["gridspan", "node", "--home", consortium.home(host), "--data", consortium.data(host), *options]
    return subprocess.Popen(words, stderr=subprocess.DEVNULL)


def case():
    consortium = Consortium({site: (1, 1, 0) for site in "abc"})
    consortium.user("ada", "a-g0")

    def nodes():
        return sum(site["nodes"] for site in consortium.status("ada", "a").get("sites", []))

    with open("surveys/shots", "wb") as survey:
        survey.write(os.urandom(6_400_000))
    first = [allocate(consortium, f"{site}-n0", "--time-limit", "8h", "--idle-limit", "10s") for site in "abc"]
    until("the nodes join", lambda: nodes() == 3)
    consortium.work("ada", "a", "stage", "--name", "shots", "--input", "surveys/shots", "--split", "bytes:100000")
    until("the idle nodes leave by themselves", lambda: all(node.poll() == 0 for node in first))
    for site in "abc":
        allocate(consortium, f"{site}-n1")
    until("the next nodes join", lambda: nodes() == 3)
    job = ["--id", "night", "--input", "stage:shots", "--reduce", "concat", "--output", "copy", "--", "cat"]
    done = consortium.work("ada", "a", "run", *job, check=False, limit=30)
    if done.returncode == 0 and digest("copy") == digest("surveys/shots"):
        return None
    stage, night = (consortium.work("ada", "a", "status", job).stdout for job in ["stage:shots", "night"])
    doctor = consortium.order("a-g0", "doctor", check=False).returncode
    return f"with no fault, a job on the stage exits {done.returncode} (124: it still waits), and doctor {doctor}: {' '.join((night + stage).split())}"


main(case)
