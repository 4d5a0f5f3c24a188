#!/usr/bin/env python3
"""A stage is held by b and c. Its export's rules shut b out, and the reserve a takes a copy. Then the gateway of c that does not lead comes
back with an empty cache. Site c must fetch what it has lost from a.

CONTROL=1 restarts both of c's gateways.
"""
import glob

from lib import *


def case():
    c = Consortium({"a": (1, 1, 1), "b": (1, 1, 1), "c": (2, 1, 1)})
    c.user("ada", "a-g0")
    with open("surveys/shots", "wb") as file:
        file.write(os.urandom(4 << 20))
    c.wait_for_nodes("ada", "a")
    c.work("ada", "a", "stage", "--input", "surveys/shots", "--split", "bytes:100000", "--name", "monday")
    time.sleep(12)
    with open("surveys/gridspan-export.toml", "w") as file:
        file.write('sites = ["a", "c"]\n')
    has_it = lambda host: len(glob.glob(c.data(host) + "/cache/**/objects/*", recursive=True))
    until("b has cleared it", lambda: not has_it("b-g0"), pause=1)
    is_whole = lambda: c.work("ada", "a", "wait", "stage:monday", check=False, limit=10).returncode == 0
    until("a has a copy", is_whole, pause=1)
    [leader] = [site["leader"] for site in c.status("ada", "a")["sites"] if site["site"] == "c"]
    leading, other = ["c-g0", "c-g1"][::1 if "g0" in str(leader) else -1]
    if not has_it(other):
        raise SetupFailed(f"{other} has none of it")
    c.down(other)
    shutil.rmtree(c.data(other) + "/cache")
    c.up(other)
    if CONTROL:
        c.down(leading)
        c.up(leading)
    if not within(60, is_whole, pause=1):
        said = c.work("ada", "a", "status", "stage:monday").stdout.strip().splitlines()[-1]
        return f"after a minute, with all hosts up: {said}"


main(case)
