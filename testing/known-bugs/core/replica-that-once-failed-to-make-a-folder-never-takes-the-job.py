#!/usr/bin/env python3
"""Two replicas of three cannot make a folder for one second, just as a job is accepted. They never try again, so the job is never saved, with
all disks well. O7, B11, L2. Needs root, and a file system that has `chattr +i`."""
from lib import *

def case():
    with Lab(topology(nodes=1)) as lab:
        job = ["--tasks", 5, "--reduce", "concat", "--", "echo"]; lab.must("a", "run", "-o", lab.files / "out", *job); time.sleep(1)
        folders = [lab.disk(site) / "partials" for site in "ab"]
        try: CONTROL or sp.run(["chattr", "+i", *folders], check=True); lab.must("a", "submit", "--id", "night", *job); time.sleep(1)
        finally: sp.run(["chattr", "-i", *folders])
        if lab.at("a", "wait", "night", t=int(os.environ.get("LIMIT", 65))).returncode: return "the disks are well again, and " + lab.at("a", "status", "night").stdout
main(case)
