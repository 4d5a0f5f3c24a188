#!/usr/bin/env python3
"""A script's worker thread ends each chunk with `chunk.write([], dtype)`, as advised, and the job fails. CONTROL=1: it writes a cell."""
from lib import CONTROL, run_as_user

run_as_user('''
    done = sh(f"gridspan run --long-lived --tasks 2 --reduce concat --allow-empty -b k=k.py -o r -- {sys.executable} {{k}}")
    if "has not been used" in done.stderr: defect(done.stderr.strip().splitlines()[-1])
    need(done.returncode == 0, done.stderr)
''', {"k.py": f'''
    import gridspan
    from concurrent.futures import ThreadPoolExecutor
    def shot(chunk): chunk.write({[1] if CONTROL else []}, "u1")
    with ThreadPoolExecutor() as pool:
        for chunk in gridspan.chunks(): pool.submit(shot, chunk).result(60)
'''})
