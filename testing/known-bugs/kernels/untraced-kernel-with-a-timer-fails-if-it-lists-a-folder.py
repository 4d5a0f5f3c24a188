#!/usr/bin/env python3
"""A kernel with a timer needs --allow-untraced. It lists its folder of tables for each trace, and then fails with that option too.
CONTROL=1: it lists nothing."""
from lib import *
SOURCE = r"""
#include <dirent.h>
#include <signal.h>
#include <stdio.h>
#include <sys/time.h>
#include <unistd.h>
static void tick(int signal) {}
int main(int count, char **words) {
    sigaction(SIGALRM, &(struct sigaction){.sa_handler = tick}, 0);
    setitimer(ITIMER_REAL, &(struct itimerval){{0, 1000}, {0, 1000}}, 0);
    long names = 0;
    for (int trace = 0; trace < 5000; trace++) {
        access(words[1], F_OK);
        if (!LISTS) { names += 3; continue; }
        DIR *folder = opendir(words[1]);
        while (folder && readdir(folder)) names++;
        if (folder) closedir(folder);
    }
    printf("%ld\n", names);
}
"""
def case():
    with Lab(nodes={"a": 1, "b": 0, "c": 0}) as L:
        write(L.apps / "tables/gain", "2\n"); cc(L.dir("a") / "k", SOURCE, f"-DLISTS={int(not CONTROL)}")
        r = L.sh("a", f"gridspan run --tasks 4 --allow-untraced --reduce concat -o /dev/stdout -- ./k {L.apps}/tables", t=100)
        if r.returncode: need("SA_RESTART" in r.said, r.said); defect(f"the job fails despite --allow-untraced: {last(r.said, 160)}")
        need(r.stdout.split() == ["15000"] * 4, r.stdout)
main(case)
