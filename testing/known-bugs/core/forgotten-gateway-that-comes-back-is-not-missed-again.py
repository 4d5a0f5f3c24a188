#!/usr/bin/env python3
"""J11, J1. Half a survey is on a gateway's own disk. Its host freezes, and the operator forgets it. It comes back without a restart, and
works for a while. When it is down later, a glob must be refused again, as it is for a node's host, and not run on the other half.
CONTROL=1 leaves `forget` out. HOST=host1 does the same to a node's host."""
from lib import *
HOST = os.environ.get("HOST", "gateway1")

def case():
    with Lab(topology("abc", nodes=2)) as lab:
        for host, name in (("gateway0", "part1"), (HOST, "part2")): (lab.world / f"sites/a/hosts/{host}/export/{name}").write_text(name + "\n")
        def run(user):
            out = lab.files / "out"; r = lab.at("b", "run", "--input", "a:part*", "--split", "file", "--reduce", "concat", "-o", out, "--", "cat", home=lab.home("b", user))
            return r, out.read_text().split() if r.returncode == 0 else None
        need(until(lambda: run("ada")[1] == ["part1", "part2"], 20), "the glob lacks a part")
        pids = lab.pids("a", HOST); need(pids, "no daemon"); send = lambda it: [os.kill(pid, it) for pid in pids]
        send(signal.SIGSTOP); time.sleep(12)
        try:
            if not CONTROL: r = lab.operator("a", "forget", f"a-{HOST}"); need(r.returncode == 0, r.stderr)
        finally: send(signal.SIGCONT)
        time.sleep(15); need(lab.pids("a", HOST) == pids, "the daemon has restarted")
        # A plain path shows that the host serves its file again.
        lab.must("b", "run", "--input", "a:part2", "--split", "file", "--reduce", "concat", "-o", lab.files / "one", "--", "cat")
        send(signal.SIGSTOP); time.sleep(5)
        try: r, result = run("bo")
        finally: send(signal.SIGCONT)
        say(r.returncode, r.stderr[-200:])
        return r.returncode == 0 and f"with {HOST} down again, the job exits 0 with only {result}"
main(case)
