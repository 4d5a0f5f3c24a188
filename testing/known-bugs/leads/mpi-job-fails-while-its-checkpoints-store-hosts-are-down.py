#!/usr/bin/env python3
"""A saved checkpoint lies on store hosts. They are stopped for a while with their disks intact, and the ranks' node dies.
The job must wait for them, and go on. `--max-restarts 1` only shortens the case. CONTROL=1: the store hosts stay up."""
from lib import *

SOURCE = r"""
#include <mpi.h>
#include <stdio.h>
#include <stdlib.h>
#include <unistd.h>
static long state[5000000];
int main(int argc, char **argv) {
    MPI_Init(&argc, &argv);
    FILE *file = fopen("restart", "r");
    if (file && (fread(state, sizeof state, 1, file) != 1 || fclose(file))) return 1;
    printf("from step %ld\n", state[0]); fflush(stdout);
    while (state[0] < 3) {
        if (state[0]++ == 2 && atoi(getenv("GRIDSPAN_RESTARTS")) == 0) sleep(1000); /* a long step */
        for (int i = 1; i < 5000000; i++) state[i] = random() << 32 ^ random();
        if (!(file = fopen("restart", "w")) || fwrite(state, sizeof state, 1, file) != 1 || fclose(file)) return 1;
    }
    return MPI_Finalize();
}"""


def case():
    for site in "abc":  # with small log hosts, 40 MB counts as large
        subprocess.run(f"mkdir {site}-r0 && mount -t tmpfs -o size=64m,mode=700 none {site}-r0", shell=True, check=True)
    c = Consortium({"b": (1, 1, 2)})
    c.down("b-n1")  # the spare
    stores = [f"{site}-s0" for site in "abc"]
    for host in stores:
        c.gs("join", "--home", c.home(host), "-", input=c.order(f"{host[0]}-g0", "invite", f"{host[0]}/store/s0").stdout)
        c.up(host)
        until("it joins", lambda: "a store host has joined" in c.log(f"{host[0]}-r0"))
    os.mkdir("work")
    subprocess.run(["mpicc.openmpi", "-o", "work/solver", write("solver.c", SOURCE)], check=True)
    job = subprocess.Popen(["gridspan", "mpirun", "--id", "j", "-n", "1", "--sites", "b", "--max-restarts", "1", "--checkpoint-on", "restart", "./solver"], cwd="work", env=os.environ | c.environment("ada@a"),
                           stdin=subprocess.DEVNULL, stdout=open("said", "w"), stderr=subprocess.STDOUT)
    until("a checkpoint", lambda: (c.status("ada@a", "j").get("mpi") or {}).get("checkpoint"))
    stored = lambda host: int(subprocess.run(["du", "-sB1", host], capture_output=True).stdout.split()[0])
    until("the store hosts have it", lambda: all(stored(host) > 30e6 for host in stores), 20)
    c.order("a-g0", "upgrade", "wait", "--timeout", "50s")
    for host in [] if CONTROL else stores:
        c.down(host)
    c.up("b-n1")
    os.kill(c.pid("b-n0"), signal.SIGKILL)
    began = time.time()
    within(80, lambda: job.poll() is not None)
    outage = time.time() - began
    for host in stores:
        c.up(host)
    until("the job ends", lambda: job.poll() is not None, 40)
    said = read("said").decode()
    say(said)
    if job.returncode == 0 and "from step 1" in said:
        return
    require("job j failed" in said and "could not fetch a rank's file" in said, said)
    return f"after {outage:.0f} s of the outage, the job has failed for good with exit {job.returncode}, though every copy of its checkpoint is sound"


main(case)
