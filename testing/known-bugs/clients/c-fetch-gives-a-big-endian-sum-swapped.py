#!/usr/bin/env python3
"""A sum with a big-endian dtype and an id is fetched by a C program, which must get those bytes or a refusal.
CONTROL=1: by the command line."""
from lib import run_as_user

run_as_user('''
    try:
        gridspan.submit(lambda chunk: [1], tasks=1, dtype=">f4", shape=1, id="image").result(100)
    except gridspan.InvalidJob as error:
        sys.exit(need("little-endian" in str(error), error))
    cc("fetch")
    fetched = sh("gridspan fetch image -o image" if CONTROL else "./fetch >image")
    if fetched.returncode:
        need("little-endian" in fetched.stderr, fetched.stderr)
    elif (got := numpy.fromfile("image", ">f4")[0]) != 1:
        defect(f"gridspan_fetch succeeds, and the cell is {got} in place of 1")
''', {"fetch.c": '''
    #include <gridspan.h>
    #include <stdio.h>
    int main(void) {
        char cell[4];
        if (gridspan_fetch("image", cell, sizeof cell)) return fputs(gridspan_error(), stderr), 1;
        fwrite(cell, 1, sizeof cell, stdout);
    }
'''})
