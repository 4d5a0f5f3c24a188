#!/usr/bin/env python3
"""O19, J1, B14. An MPI job in an exported folder adds to a running total in a private subfolder, and `mpirun` follows that file until it is killed. The site's gateway is then
rolled back to the release before ($OLD is its `gridspan`), so the job restarts. It must find the total that the user had.

CONTROL=1 restarts the gateway with this release.
"""
from lib import *

RANK = 'total=0; [ -f own/total ] && total=$(cat own/total); echo "begins with $total" >&2; echo $((total + 1)) >own/total || exit 9; sleep 8'


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    os.makedirs("surveys/job/own", 0o700)
    open("surveys/job/own/total", "w").write("100\n")
    command = subprocess.Popen(["gridspan", "mpirun", "--id", "night", "-n", "1", "--sites", "a", "--mpi", "mpich", "sh", "-c", RANK], cwd="surveys/job", stderr=subprocess.DEVNULL,
                               env={**os.environ, **c.environment("ada", "a")})
    until("the file is followed", lambda: open("surveys/job/own/total").read() == "101\n", 8)
    command.kill()
    c.down("a-g0")
    c.programs["a-g0"] = "gridspan" if CONTROL else os.environ["OLD"]
    c.up("a-g0")
    until("the job ends", lambda: c.status("ada", "a", "night").get("state") in ("done", "failed"), 40)
    done = c.work("ada", "a", "wait", "night", cwd="surveys/job", check=False)
    left = subprocess.getoutput("cd surveys/job; grep -R '' own | xargs")
    if done.returncode or left != "own/total:101":
        return f"`wait` exits {done.returncode}, and leaves {left}: {' | '.join(done.stderr.splitlines())}"


main(case)
