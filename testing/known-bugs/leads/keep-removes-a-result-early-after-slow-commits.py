#!/usr/bin/env python3
"""The replicas' syncs are slow while a job with `--keep 10s` ends, and other jobs' results expire. Needs strace.
The time is taken from the start of the last `status` that says running to the end of the first that finds no job,
which is more than the job can have had its result. CONTROL=1: the syncs are not slowed."""
from lib import *


def case():
    c = Consortium()
    job = ["--tasks", 1, "--reduce", "concat"]
    for turn in range(4):
        id, gate = f"night-{turn}", f"{c.gates}/{turn}"
        c.work("ada@a", "submit", "--id", id, "--keep", "10s", *job, "--", "sh", "-c", f"until [ -e {gate} ]; do sleep .05; done; echo x")
        for seconds in range(2, 12):
            c.work("ada@a", "run", "--keep", f"{seconds}s", *job, "-o", "out", "--", "echo", "x")
        slow = ["strace", "-f", "-qq", "-o", "/dev/null", "-e", "trace=fsync,fdatasync", "-e", "inject=fsync,fdatasync:delay_enter=900ms", "-p"]
        tracers = [subprocess.Popen([*slow, str(c.pid(host))]) for host in c.replicas if not CONTROL]
        readings = []

        def look():
            began = time.monotonic()
            done = c.work("ada@a", "status", "--json", id, check=False)
            readings.append((began, time.monotonic(), "gone" if "you have no job" in done.stderr else done.stdout and json.loads(done.stdout)["state"]))

        has = lambda state: [it for it in readings if it[2] == state]
        look()
        write(gate, "")
        with ThreadPoolExecutor(32) as pool:
            require(within(40, lambda: pool.submit(look) and has("done"), 0.1), "the job did not end")
            for tracer in tracers:
                tracer.terminate()
                tracer.wait()
            require(within(40, lambda: pool.submit(look) and has("gone"), 0.1), "the job did not go")
        most = min(it[1] for it in has("gone")) - max(it[0] for it in has("running"))
        say(f"kept for at most {most:.2f} s")
        if most < 10:
            return f"a job with --keep 10s was gone {most:.2f} s after it was still running"


main(case)
