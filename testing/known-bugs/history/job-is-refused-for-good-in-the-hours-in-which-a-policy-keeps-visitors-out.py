#!/usr/bin/env python3
"""Site b keeps visitors out during office hours, by a rule with `cores = 0`, and lets everybody run otherwise. A job that
is submitted for the night is refused, as if she were barred at all hours. CONTROL=1: the same policy names the night."""
from lib import *

def case():
    with Lab(topology()) as lab:
        at = lambda hours: time.strftime("%H:%M", time.localtime(time.time() + hours * 3600))
        visitors = f'[[allow]]\nhours = "{at(2)}-{at(-2)}"\n' if CONTROL else f'[[allow]]\nhours = "{at(-2)}-{at(2)}"\ncores = 0\n[[allow]]\n'
        (lab.world / "sites/b/hosts/gateway0/home/policy.toml").write_text('[[allow]]\nsites = ["b"]\n' + visitors); time.sleep(5)
        need(lab.operator("b", "site", "policy").returncode == 0, "the policy is not in force")
        r = lab.at("a", "submit", "--id", "night", "--sites", "b", "--tasks", 4, "--reduce", "concat", "--", "echo", "shot")
        if r.returncode: return f"exit {r.returncode}, though she may run from {at(2)}: {r.stderr.strip()}"

main(case)
