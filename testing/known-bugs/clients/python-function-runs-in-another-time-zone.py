#!/usr/bin/env python3
"""The user's shell sets TZ. A function that turns a shot's date into seconds is an hour off in its kernel, with no refusal.

CONTROL=1: TZ is given in `env=`."""
from lib import run

run('''
    import datetime
    def seconds(chunk):
        return [int(datetime.datetime(2024, 1, 9, 12).timestamp())]
    env = {"TZ": os.environ["TZ"]} if CONTROL else {}
    with lab():
        try:
            got = gridspan.submit(seconds, tasks=1, reduce="concat", dtype="i8", env=env).result(120).tolist()
        except (gridspan.InvalidJob, gridspan.JobFailed) as error:
            sys.exit(need("TZ" in str(error), error))
    if got != seconds(None):
        defect(f"the job gives {got}, and a direct call {seconds(None)}")
''', env={"TZ": "CET-1"})
