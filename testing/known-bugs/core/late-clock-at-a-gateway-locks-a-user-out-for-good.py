#!/usr/bin/env python3
"""One gateway's clock is set back by over a year for a few seconds, while a user runs `status`. The daily renewal replaces the user's good
certificate with one that has already expired. With all clocks right again the user is refused for good. L9, O16, L7. Needs cc, and faults.c."""
from lib import *
from faults import Faults
DAY = 86400

def case():
    with Faults() as faults, Lab(topology(nodes=1), "--gateways", 1, env=faults.env) as lab:
        user = lambda *a: lab.lab(*lab.argv("a", "env", *(f"{k}={v}" for k, v in faults.env.items()), "FAULTS_HOST=user", "gridspan", *a))
        need(user("run", "--id", "night", "--tasks", 2, "--reduce", "concat", "-o", lab.files / "one", "--", "echo", "image").returncode == 0, "no job")
        for host in faults.hosts: faults.clock(host, 2 * DAY)  # two days pass, for everybody
        if not CONTROL: faults.clock("a-gateway0", -400 * DAY)
        r = user("status"); say("during the jump:", r.returncode, r.stderr)
        faults.clock("a-gateway0", 2 * DAY); time.sleep(10)
        r, renewed = user("fetch", "night", "-o", lab.files / "two"), user("renew")
        if r.returncode: return f"all clocks are right, and fetch exits {r.returncode}: {r.stderr.strip()}; renew exits {renewed.returncode}: {renewed.stderr.strip()}"
main(case)
