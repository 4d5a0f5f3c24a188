#!/usr/bin/env python3
"""A node's data folder has a path as long as /home/gridspan/gridspan/node-data. A kernel makes a Unix socket in its home, whose
path may have 107 bytes. The job's number is part of that path.

CONTROL=1 gives the socket a name of one letter.
"""
from lib import *


class InItsUsualPlace(Consortium):
    def gs(self, *words, **how):
        return super().gs(*[f"/mnt/{word}/gridspan-node" if word in self.nodes and before == "--folder" else word for before, word in zip(("", *words), words)], **how)

    def found(self, init):
        subprocess.run(["mount", "-t", "tmpfs", "none", "/mnt"], check=True)
        self.init(*init)
        for hosts in [self.gateways, self.replicas]:
            self.each(hosts, lambda host: self.up(host, secret=True))
        self.each(self.nodes, lambda host: self.gs("up", f"secrets/{host[0]}.secret", "--host", host, "--folder", host))
        self.all_vote()


def case():
    c = InItsUsualPlace()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    name = "s" if CONTROL else "solver-control.sock"
    kernel = f"import os, socket, sys; path = os.path.abspath('{name}'); print(len(path), path, file=sys.stderr); socket.socket(socket.AF_UNIX).bind(path); print(1)"
    done = c.work("ada", "a", "run", "--tasks", 1, "--reduce", "concat", "-o", "out", "--", "/usr/bin/python3", "-c", kernel, check=False)
    if done.returncode:
        assert "too long" in done.stderr, done.stderr
        return f"exit {done.returncode}: {done.stderr.strip().splitlines()[-1]}"


main(case)
