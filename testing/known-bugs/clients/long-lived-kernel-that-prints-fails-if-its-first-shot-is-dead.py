#!/usr/bin/env python3
"""A long-lived kernel prints its progress and writes windows through the library. Shot 0 is dead, and has none. CONTROL=1: it is live."""
from lib import CONTROL, run_as_user

run_as_user('''
    cc("kernel")
    r = sh("gridspan run --local -j 1 --long-lived --tasks 4 --reduce sum:f32 --cells 1 --windows -o out -- ./kernel")
    if r.returncode:
        need("standard output" in r.stderr, r.stderr)
        defect(f"a sound job fails: {r.stderr[-250:]}")
''', {"kernel.c": f'''
    #include <gridspan.h>
    #include <stdio.h>
    int main(void) {{
        float cell = 1;
        gridspan_chunk chunk;
        while (gridspan_next_chunk(&chunk) > 0) {{
            printf("shot %d\\\\n", (int)chunk.number);
            fflush(stdout);
            if (chunk.number != {9 if CONTROL else 0}) gridspan_write_window(0, 1, &cell, sizeof cell);
        }}
    }}
'''})
