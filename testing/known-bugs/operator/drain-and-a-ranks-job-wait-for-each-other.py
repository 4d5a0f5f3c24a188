#!/usr/bin/env python3
"""An MPI program at site a hands Gridspan a divisible job on a survey that may be computed only there. The operator drains the site just before it does.
The job "runs on the nodes that the ranks hold ... so it cannot be starved by the program that waits for it", and `drain` returns when the ranks have ended.

CONTROL=1 drains once the program has ended.
"""
from concurrent.futures import ThreadPoolExecutor
from lib import *

PROGRAM = r'''#include <gridspan.h>
#include <stdio.h>
#include <unistd.h>
int main(void) {
    const char *job[] = {"--id=inner", "--input=a:shots", "--split=bytes:4", "--reduce=concat", "--", "cat", NULL};
    char out[8];
    sleep(6);
    if (gridspan_run(job, out, sizeof out, NULL) == GRIDSPAN_OK) return 0;
    return fprintf(stderr, "%s\n", gridspan_error()), 1;
}'''


def case():
    c = Consortium()
    c.user("ada", "a-g0")
    open("surveys/shots", "w").write("oil\ngas\n")
    open("surveys/gridspan-export.toml", "w").write('sites = ["a"]\n')
    os.mkdir("job")
    prefix = os.path.dirname(os.path.dirname(os.path.realpath(shutil.which("gridspan"))))
    c.gs("-xc", "-", "-o", "job/night", f"-I{prefix}/include", f"-L{prefix}/lib", f"-Wl,-rpath,{prefix}/lib", "-lgridspan", program="cc", input=PROGRAM)
    ranks = ThreadPoolExecutor().submit(c.work, "ada", "a", "mpirun", "--id", "night", "-n", 1, "--sites", "a", "--mpi", "mpich", "./night", cwd="job", check=False, limit=55)
    time.sleep(4)
    if CONTROL:
        ranks.result()
    drain = c.order("a-g0", "drain", "a", check=False, limit=45)
    if drain.returncode:
        return f"after 45 s `drain` still waits for the rank, and the rank for its job: {c.work('ada', 'a', 'status', 'inner').stdout.splitlines()[0]}"
    if ranks.result().returncode:
        raise SetupFailed(ranks.result().stderr)


main(case)
