#!/usr/bin/env python3
"""Site b has the guide's policy: one visitor is barred, and all others may run at night. That visitor's job is accepted
and waits for ever, since a later rule, which she never reaches, has hours. CONTROL=1: that rule has none."""
from lib import *

def case():
    with Lab(topology()) as lab:
        eve = lab.home("a", "eve@a"); hours = "" if CONTROL else 'hours = "18:00-07:00"\n'
        (lab.world / "sites/b/hosts/gateway0/home/policy.toml").write_text(f'[[allow]]\nsites = ["b"]\n[[allow]]\nusers = ["eve@a"]\ncores = 0\n[[allow]]\n{hours}cores = 512\n'); time.sleep(5)
        need(lab.operator("b", "site", "policy").returncode == 0, "the policy is not in force")
        r = lab.at("a", "submit", "--id", "night", "--sites", "b", "--tasks", 4, "--reduce", "concat", "--", "echo", "shot", home=eve)
        if r.returncode: return need("policy" in r.stderr, r.stderr)
        time.sleep(5); return f"it was accepted: {lab.must('a', 'status', 'night', home=eve).stdout.splitlines()[-1]}"

main(case)
