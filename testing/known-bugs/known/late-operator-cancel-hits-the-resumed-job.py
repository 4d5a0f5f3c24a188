#!/usr/bin/env python3
"""The connection that carries an operator's `queue cancel` loses its packets for a while. After 2 s the operator stops the command and
gives it again, and the user resumes the job. Then TCP delivers the first attempt. CONTROL=1: nothing is lost. Needs nft."""
from lib import *
def case():
    with Lab() as L:
        name = "j" * 60 # so that this request can be told by its length
        L.must("a", f"gridspan submit --id {name} --tasks 1000 --reduce concat -- sh -c 'sleep 1; echo hello'", user="ada")
        write(L.root / "rules", "table ip hole { set first { type inet_service; size 1; flags dynamic; }\n chain o { type filter hook output priority 0;\n"
              " ip length 140-200 add @first { tcp sport }; tcp sport @first drop; }\n}\n")
        shutil.copytree(L.host("a", "gateway0") / "home", L.dir("a") / "operator")
        if not CONTROL: L.must("a", f"nft -f {L.root}/rules")
        cancel = f"gridspan queue cancel ada {name} --home operator"; L.must("a", f"timeout 2 {cancel} || {cancel}"); need(L.status("a", name, user="ada").get("state") == "cancelled", "it was not cancelled")
        L.must("a", f"gridspan resume {name}", user="ada"); need(L.status("a", name, user="ada").get("state") == "running", "it was not resumed")
        if not CONTROL: L.must("a", "nft list table ip hole; nft delete table ip hole")
        if until(lambda: L.status("a", name, user="ada").get("state") == "cancelled", 25):
            defect("a `queue cancel` whose command had ended before the job was resumed, cancelled the resumed job too")
main(case)
