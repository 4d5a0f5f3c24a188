#!/usr/bin/env python3
"""A solver behind a script gets SIGTERM from outside, as from a guard of memory. Like `sort` and `gzip`, it tidies up and raises the signal again.
CONTROL=1: it has no handler."""
from lib import *
SOLVER = r"""
#include <fcntl.h>
#include <signal.h>
#include <stdio.h>
#include <unistd.h>
void tidy(int number) { signal(number, SIG_DFL); raise(number); }
int main(int count, char **words) {
    if (HAS_HANDLER) signal(SIGTERM, tidy);
    puts("first"); fflush(stdout);
    open(words[1], O_WRONLY | O_CREAT, 0666);
    sleep(5);
    puts("second");
}"""
def case():
    with Lab(nodes={"a": 2, "b": 0, "c": 0}) as L:
        solver, began = L.apps / "solver", L.shared / "began"
        cc(solver, SOLVER, f"-DHAS_HANDLER={int(not CONTROL)}")
        run = L.spawn("a", f"gridspan run --tasks 1 --reduce concat -o out -- sh -c '{solver} {began}; echo end'")
        need(until(began.exists, 30, .05), "the solver did not begin")
        os.kill(holder_of(solver, began), signal.SIGTERM)
        need(L.finish(run).returncode == 0, run.said)
        if (rows := (L.dir("a") / "out").read_text().split()) != ["first", "second", "end"]: defect(f"exit 0 with the rows {rows}")
main(case)
