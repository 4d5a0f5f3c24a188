#!/usr/bin/env python3
"""To save and restore `os.environ` is refused for variables that nothing uses. CONTROL=1: it is not restored."""
from lib import run

run('''
    def shot(chunk):
        saved = dict(os.environ)
        os.environ["STAGE"] = "1"
        if not CONTROL:
            os.environ.clear()
            os.environ.update(saved)
        return [1]
    with lab():
        try: gridspan.submit(shot, tasks=1, dtype="f8", shape=1).result(120)
        except (gridspan.InvalidJob, gridspan.JobFailed, KeyError) as error:
            need('is not sent' in str(error), f"an unrelated failure: {error}")
            defect(f"a sound job fails: {type(error).__name__}: {str(error).strip().splitlines()[-1]}")
''', env={'EDITOR': 'vi'})
