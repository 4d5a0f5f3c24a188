#!/usr/bin/env python3
"""`--output` names the raw survey from which the job's input was made: by an intermediate job, or as a named stage.
CONTROL=1: the job reads the survey itself, and is refused."""
from lib import *


def case():
    c = Consortium()
    seen = []
    for name, verb in [("job:clean", "run"), ("stage:survey", "run"), ("job:later", "fetch")]:
        kind, id = name.split(":")
        survey = write(f"{c.surveys}/{id}.bin", raw := os.urandom(40000))
        files = ["--input", survey, "--split", "bytes:10000"]
        if kind == "stage":
            c.work("ada@a", "stage", "--name", id, *files)
        else:
            c.work("ada@a", "submit", "--id", id, *files, "--reduce", "concat", "--intermediate", "--", "head", "-c", 100)
            c.work("ada@a", "wait", id)
        source = files if CONTROL else ["--input", name] + ["--split", "file"] * (kind == "job")
        job = ["--id", f"after-{id}", *source, "--reduce", "concat"]
        if verb == "run":
            done = c.work("ada@a", "run", *job, "--output", survey, "--", "wc", "-c", check=False)
        else:
            c.work("ada@a", "run", *job, "--output", "elsewhere", "--", "wc", "-c")
            done = c.work("ada@a", "fetch", f"after-{id}", "--output", survey, check=False)
        if read(survey) != raw:
            seen.append(f"`{verb}` of a job on {name} exits {done.returncode}, and the survey of 40000 bytes now has {len(read(survey))}")
        else:
            require(done.returncode == 2 and "--output" in done.stderr, done)
    return "; ".join(seen)


main(case)
