#!/usr/bin/env python3
"""One compute host stops accepting new connections (its firewall comes up), while its own session with the gateway lives on. Its outputs can never
be fetched, and it is given the same chunks again for ever, although two other sites are idle. B11, B15, L1, L10, L12. Needs root and nftables."""
from lib import *

def case():
    with Lab(topology(nodes=dict(a=1, b=2, c=2))) as lab:
        job = lambda id, t: lab.at("b", "run", "--id", id, "--tasks", 20, "--reduce", "concat", "-o", lab.files / "out", "--", "sh", "-c", "sleep .3; echo x", t=t).returncode
        need(job("before", 30) == 0, "no job runs")
        rule = f"table ip t {{ chain c {{ type filter hook input priority 0; iifname != lo tcp flags & (syn|ack) == syn {os.environ.get('HOW', 'reject with tcp reset')}; }}; }}"
        if not CONTROL: sp.run(["nsenter", "-t", str(lab.pids("a", "host0")[0]), "-n", "nft", "-f", "-"], input=rule, text=True, check=True)
        time.sleep(5); limit = int(os.environ.get("LIMIT", 70))
        if job("after", limit): return f"a job of 2 s has not ended after {limit} s: " + lab.at("b", "status", "after").stdout + lab.at("b", "status").stdout.splitlines()[-1]
main(case)
