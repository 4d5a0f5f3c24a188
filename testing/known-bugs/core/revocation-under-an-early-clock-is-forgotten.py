#!/usr/bin/env python3
"""A gateway's clock is over a year ahead while its operator revokes a user. `revoke` exits 0, but the record is dated in the future, so nobody else takes
it, and the gateway itself drops it at its next start. L9, S3. Needs cc, faults.py and faults.c."""
from lib import *
from faults import Faults

def case():
    with Faults() as faults, Lab(topology(nodes=1), env=faults.env) as lab:
        home = lab.home("a", "ada"); lab.must("a", "status", home=home)
        if not CONTROL: faults.clock("a-gateway0", 400 * 86400)
        revoked = lab.operator("a", "revoke", "a/user/ada"); faults.clock("a-gateway0", 0)
        if revoked.returncode: return say("refused:", revoked.stderr)
        time.sleep(10); order = lab.operator("a", "revoke", "a/user/bo"); served = lambda: lab.at("c", "run", "--tasks", 1, "--reduce", "concat", "-o", lab.files / "out", "--", "echo", home=home, t=30).returncode
        before = served(); lab.event(do="kill", what="site", site="a", for_s=1); time.sleep(10)
        after = lab.at("a", "status", home=home).returncode; say("at c:", before, "at a, after a restart:", after, "another order:", order.returncode, order.stderr, "and now:", lab.operator("a", "revoke", "a/user/bo").returncode)
        if 0 in (before, after): return f"with all clocks right, the revoked user's job at another site exits {before}, and her status at her own, after a restart, {after}; the next order exited {order.returncode}"
main(case)
