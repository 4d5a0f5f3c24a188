#!/usr/bin/env python3
"""A long-lived kernel still writes its window with fwrite, as it did when it was started for each chunk. CONTROL=1: it flushes that."""
from lib import CONTROL, run_as_user

run_as_user('''
    cc("kernel")
    r = sh("gridspan run --long-lived --tasks 48 --reduce sum:f32 --cells 1 --windows -o out -- ./kernel")
    if r.returncode:
        need("standard output" in r.stderr, r.stderr)
    elif (got := numpy.fromfile("out", "<f4").tolist()) != [48]:
        defect(f"exit 0 with {got}, and no word of the 48 results that went to standard output")
''', {"kernel.c": f'''
    #include <gridspan.h>
    #include <stdio.h>
    int main(void) {{
        uint64_t window[2] = {{0, 1}};
        float cell = 1;
        gridspan_chunk chunk;
        while (gridspan_next_chunk(&chunk) > 0) {{
            fwrite(window, sizeof window, 1, stdout);
            fwrite(&cell, sizeof cell, 1, stdout);
            {"fflush(stdout);" * CONTROL}
        }}
    }}
'''})
