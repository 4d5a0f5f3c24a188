#!/usr/bin/env python3
"""Site b's gateway is run by its systemd unit, as docs/guide/operating.md offers (`up --no-start`; here the unit's command is run, and restarted if it ends).
The root key is stolen, and is replaced as the guide says, with `up SITE.secret --new-root FINGERPRINT` on every gateway (at b with `--no-start`).
All exit 0. The old key must then be worthless, even after b's gateway has been restarted.

MODE=restore has b's gateway started by `up`, and restored from yesterday's backup after the root was replaced.
CONTROL=1 has b's gateway started by `up`, and not restored.
"""
import re
from lib import *

RESTORE = os.environ.get("MODE") == "restore"


def case():
    c = Consortium()
    c.user("bob", "b-g0")
    c.work("bob", "b", "run", "--id", "night", "--tasks", 2, "--reduce", "concat", "--output", "night", "--", "echo", "oil")
    has_unit = not CONTROL and not RESTORE
    unit = lambda: subprocess.Popen(["gridspan", "gateway", "--home", c.home("b-g0"), "--data", c.data("b-g0")], stderr=open("unit.log", "a"))
    if has_unit:
        c.down("b-g0")
        gateway = unit()
        c.all_vote("b-g0")
    shutil.copytree(c.root, "stolen")
    shutil.copytree(c.home("b-g0"), "backup")
    c.root += "-new"
    fingerprint = re.search(r"--new-root (\S+)`", c.init("--new-root", host="a-g0").stdout)[1]
    for host in ["b-g0", "a-g0", "c-g0"]:
        c.up(host, "--new-root", fingerprint, *["--no-start"] * (has_unit and host == "b-g0"), secret=True)
    c.all_vote("b-g0")
    time.sleep(3)
    if has_unit:
        gateway.terminate()
        gateway.wait()
        gateway = unit()
    elif RESTORE and not CONTROL:
        c.down("b-g0")
        shutil.rmtree(c.home("b-g0"))
        shutil.copytree("backup", c.home("b-g0"))
        c.up("b-g0")
    c.all_vote("b-g0")
    doctor = [c.order(host, "doctor", check=False).returncode for host in c.gateways]
    # The thief has the old root's folder and the consortium's file. He makes himself a gateway's home, to give orders from.
    c.gs("init", "consortium.toml", "--folder", "thief", "--root", "stolen")
    c.gs("-n", "sh", "-ec", """ip link set lo up; gridspan up thief/secrets/a.secret --folder thief --host 127.0.1.1 --no-start""", program="unshare")
    invitation = c.gs("invite", "--home", "thief/gateway", "--root", "stolen", "b/user/bob", "--existing").stdout
    joined = c.gs("join", "--home", "users/thief", "-", input=invitation, check=False)
    if joined.returncode:
        return say(joined.stderr.strip())
    if not (wrong := c.fetches("thief", "b", "night", digest("night"))):
        return f"after the root was replaced on every gateway, and with `doctor` exiting {doctor}, the old key invites a thief as bob, who fetches his result"
    say(wrong)


main(case)
