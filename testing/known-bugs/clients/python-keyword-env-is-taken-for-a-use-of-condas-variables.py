#!/usr/bin/env python3
"""A function gives a child its variables without the shell's functions, by `env=`. The user's shell has Conda's name of its environment,
which nothing reads. CONTROL=1: the function knows those functions by their names, and not by their values."""
from lib import *
run(f'''
    def shot(chunk):
        variables = {{name: value for name, value in os.environ.items() if not {'name.startswith("BASH_FUNC_")' if CONTROL else 'value.startswith("()")'}}}
        return [subprocess.call(["true"], env=variables)]
    with lab():
        try: got = gridspan.submit(shot, tasks=1, reduce="concat", dtype="f8").result(120).tolist()
        except gridspan.JobFailed as error:
            need("ENV is not sent" in str(error), str(error))
            defect(str(error).strip().splitlines()[-1])
    need(got == [0], f"the job gives {{got}}")
''', env={"CONDA_DEFAULT_ENV": "base"})
