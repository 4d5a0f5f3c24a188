#!/usr/bin/env python3
"""The packets of one `share` are held up on their way to a gateway, so the client repeats it through the other, and exits 0.
Ada then takes it back with `--undo`, which exits 0 too. The first copy arrives, and Bob can fetch her result again.
Needs nft. CONTROL=1 holds nothing up."""
from lib import *

def case():
    with Lab(topology("abc", nodes=1), "--stores", 0) as lab:
        ada, bob = lab.home("a", "ada"), lab.home("b", "bob@b")
        def nft(rules): r = lab.sh("a", f"nft '{rules}'", host="gateway0"); need(r.returncode == 0, r.stderr); return r.stdout
        login = next(it["address"] for it in json.loads(lab.lab("hosts").stdout) if (it["site"], it["name"]) == ("a", "login"))
        lab.must("a", "run", "--id", "night", "--tasks", 1, "--reduce", "concat", "-o", lab.files / "own", "--", "echo", "private", home=ada)
        fetch = lambda: lab.at("b", "fetch", "ada@a/night", "-o", lab.files / "got", home=bob)
        need(fetch().returncode == 2, "Bob can read a job that was never shared")
        # Many names make the request the only large packet, so that just it can be held up.
        names = ["bob@b", *(f"colleague-with-a-long-name-{n}@b" for n in range(200))]
        for _ in range(10):  # until the client happens to try this gateway first
            if not CONTROL: nft(f"add table ip t; flush table ip t; add chain ip t c {{ type filter hook input priority 0; }}; add rule ip t c ip saddr {login} meta length > 4000 counter drop")
            lab.must("a", "share", "night", *names, home=ada)
            if CONTROL or "packets 0 " not in nft("list table ip t"): break
        else: need(False, "no packet was held up")
        need((r := fetch()).returncode == 0, f"sharing had no effect: {r.stderr}")
        said = lab.must("a", "share", "night", "bob@b", "--undo", "--json", home=ada).stdout
        need("bob@b" not in json.loads(said)["readers"] and fetch().returncode == 2, "--undo had no effect"); (lab.files / "got").unlink()
        if not CONTROL: nft("delete table ip t")
        if until(lambda: fetch().returncode == 0, 30, 1): return f"`share` and then `share --undo` both exited 0, and Bob was refused; now his fetch exits 0 with {(lab.files / 'got').read_bytes()}"
        need(fetch().returncode == 2, "the lab does not answer")
main(case)
