#!/usr/bin/env python3
"""A site's leader is killed while jobs with long command lines run there. The scheduler sends its successor all their descriptions in one
message, which is overtaken by the next, small one and ignored, again and again. B10, B11, L2. JOBS and KB (each job's arguments) may be set."""
from lib import *
JOBS, KB = int(os.environ.get("JOBS", 30)), int(os.environ.get("KB", 100))

def case():
    sites = topology("abc", nodes=1).replace("]\nlink = [", ',{name="d",nodes=2,slots=%d,replicas=0}]\nlink = [{between=["a","d"],mbit=50,rtt_ms=150},' % JOBS)
    with Lab(sites) as lab:
        path = lab.files / "job.toml"; nap = 10 + JOBS * (.5 + KB / 800)
        path.write_text(f'tasks = 2\nreduce = "concat"\nsites = ["d"]\nkernel = {json.dumps(["sh", "-c", f"sleep {nap}; echo $#", "sh", *(f"shot-{n:094}" for n in range(10 * KB))])}\n')
        r = lab.sh("a", f"seq {JOBS} | xargs -P4 -I@ gridspan submit {path} --id j@", t=200); need(r.returncode == 0, r.stderr); time.sleep(3)
        left = lambda: lab.sh("a", f"seq {JOBS} | xargs -P8 -I@ gridspan status j@ --json").stdout.count('"running"')
        say(left(), "jobs run")
        if not CONTROL: lab.event(do="kill", what="leader", site="d", for_s=1)
        if until(lambda: not left(), nap + 45, 3): return
        path.write_text('tasks = 1\nreduce = "concat"\nsites = ["d"]\nkernel = ["echo"]\n'); other = lab.at("a", "run", path, "-o", lab.files / "out", t=10).returncode
        return f"{left()} of {JOBS} jobs stand still, with all daemons up (a new small job: exit {other}): " + lab.at("a", "status", f"j{JOBS}").stdout[:600]
main(case)
