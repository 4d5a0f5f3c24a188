#!/usr/bin/env python3
"""J1, S8. All replicas are restored from backups while Ada's job runs, so the log forgets it. Bob's next job gets its number.
CONTROL=1: the replicas restart with their own disks."""
from lib import CONTROL, Lab, defect, main, need, until


def case():
    with Lab(options=["--stores", 0]) as lab:
        gate, options = lab.shared, "--tasks 6 --reduce concat"
        kernel = f": >{gate}/at$GRIDSPAN_CHUNK; until [ -e {gate}/go ]; do sleep .1; done; echo ada"
        lab.must("a", f"gridspan submit --id hers {options} -- sh -c '{kernel}'", user="ada")
        need(until(lambda: len(list(gate.glob("at*"))) == 6, 40), "Ada's job did not begin")
        for site in "abc":
            lab.event(do="kill", what="replica", site=site, for_s=60, **({} if CONTROL else {"disk": "old"}))
        lab.event(do="heal")
        need(until(lambda: sum(it["voting"] for it in lab.status("a").get("replicas", [])) == 3, 40), "no scheduler")
        lab.must("a", f"sleep 5; gridspan submit --id his {options} -- echo bob", user="bob")
        (gate / "go").touch()
        lab.must("a", "gridspan wait his; gridspan fetch his -o out", user="bob")
        if (rows := (lab.dir("a") / "out").read_text().split()) != ["bob"] * 6:
            defect(f"Bob's `echo bob` exits 0 with {rows}")


main(case)
