#!/usr/bin/env python3
"""As it is imported, a module has compiled code start a table afresh, by a draft and a rename. The program then adds a row, and submits
a local job. CONTROL=1: the code overwrites the table itself."""
from lib import CONTROL, run

run(f'''
    with open("tables.c", "w") as source:
        source.write(r"""
            #include <stdio.h>
            #include <stdlib.h>
            void start(const char *table) {{
                char draft[4096];
                sprintf(draft, "%s.XXXXXX", table);
                FILE *file = {'fopen(table, "w")' if CONTROL else 'fdopen(mkstemp(draft), "w")'};
                if (file) fputs("heading ", file), fclose(file), rename(draft, table);
            }}""")
    subprocess.run("cc -shared -fPIC tables.c -o libtables.so", shell=True, check=True)
    with open("misfits.py", "w") as module:
        library, table = os.path.abspath("libtables.so"), os.fsencode(os.path.abspath("table"))
        module.write(f"import ctypes\\nctypes.CDLL({{library!r}}).start({{table!r}})\\ndef one(chunk): return [1]\\n")
    import misfits
    with open("table", "a") as table:
        table.write("row")
    try:
        gridspan.submit(misfits.one, tasks=1, dtype="f8", shape=1, local=True).result(100)
    except gridspan.InvalidJob as error:
        need("table" in str(error), error)
    if (left := open("table").read()) != "heading row":
        defect(f"the table is now {{left!r}}")
''')
