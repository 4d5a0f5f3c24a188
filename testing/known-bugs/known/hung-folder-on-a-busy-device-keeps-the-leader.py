#!/usr/bin/env python3
"""The folder of a site's leading gateway hangs, while something else writes 40 MB/s to the same device. The site has a healthy
second gateway. A job with a model is then to run at that site. CONTROL=1: nothing else writes. Needs a loop device and mkfs.ext4, so that the gateway has a device of its own."""
from lib import *
def case():
    with Lab(options=["--sick-disks"]) as L:
        leader = lambda: next((x["leader"] or {}).get("name") for x in L.status("b").get("sites", [{"site": "a", "leader": None}]) if x["site"] == "a")
        for host in L.hosts("a", "gateway"):
            image = L.root / f"{host}.img"; sp.run(["mkfs.ext4", "-q", image, "2G"], check=True, capture_output=True)
            L.on_host("a", host, f"mount -o loop {image} {L.host('a', host)}/{host}", role="gateway")
        L.event(do="kill", what="site", site="a", for_s=1); time.sleep(5); need(until(lambda: L.slots("b") == 6 and leader(), 40), "the site did not come back")
        model = lambda: (L.root / "model").write_bytes(os.urandom(10_000_000))
        (L.dir("a") / "survey").write_bytes(os.urandom(4_000_000)); model()
        run = f"gridspan run --sites a -i survey --split bytes:100000 --reduce concat -o out --broadcast model={L.root}/model -- cat && cmp survey out"; L.must("a", run); sick = leader(); busy = None
        if not CONTROL:
            loop = f"for i in $(seq 1500); do dd if=/dev/zero of={L.host('a', sick)}/{sick}/other bs=4M count=1 oflag=direct conv=notrunc status=none; sleep .08; done"
            busy = sp.Popen(["nsenter", "-t", str(L.pid("a", sick, "gateway")), "-m", "sh", "-c", loop]); L.children.append(busy)
        L.event(do="sick", what="leader", site="a", part="disk", mbit=0); time.sleep(10); model(); tries = []; note(L.status('b').get('sick'), leader())
        if not until(lambda: tries.append(L.sh("a", run, t=70)) or tries[-1].returncode == 0, 65):
            defect(f"a job of 2 s had not run 75 s after the hang (exits {[x.returncode for x in tries]}); the hung gateway {'still leads' if leader() == sick else 'no longer leads'}, "
                   f"and status names {len(L.status('b').get('sick', []))} sick parts. {last(tries[-1].said, 160)}")
main(case)
