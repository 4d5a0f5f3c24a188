#!/usr/bin/env python3
"""The offline machine's clock is two hours fast when `init` makes this week's secret. A stranger joins a node with it, and the operator runs `revoke a/node`.
The node must be shut out, and the secret void ("no clock decides whether one came before a revocation"). Needs `cc`.

CONTROL=1 has a right clock.
"""
from lib import *

CLOCK = """#define _GNU_SOURCE
#include <dlfcn.h>
#include <time.h>
int clock_gettime(clockid_t id, struct timespec *now) {
    int outcome = ((int (*)(clockid_t, struct timespec *))dlsym(RTLD_NEXT, "clock_gettime"))(id, now);
    if (id == CLOCK_REALTIME) now->tv_sec += 7200;
    return outcome;
}"""


def case():
    c = Consortium({site: (1, 1, 0) for site in "abc"})
    c.user("ada", "a-g0")
    c.gs("-xc", "-", "-shared", "-fPIC", "-o", "clock.so", program="cc", input=CLOCK)
    c.init(env={} if CONTROL else {"LD_PRELOAD": f"{c.folder}/clock.so"})
    c.up("a-n0", secret=True)
    nodes = lambda: sum(it["nodes"] for it in c.status("ada", "a").get("sites", []))
    until("the node", nodes)
    said = c.order("a-g0", "revoke", "a/node").stdout.strip()
    if not within(15, lambda: not nodes()):
        job = c.work("ada", "a", "run", "--tasks", 1, "--reduce", "concat", "--output", "out", "--", "echo", check=False, limit=20)
        again = c.up("a-n1", secret=True, check=False)
        return f"after {said!r} the node stays, a job on it exits {job.returncode}, and another host's `up` with the secret exits {again.returncode}"


main(case)
