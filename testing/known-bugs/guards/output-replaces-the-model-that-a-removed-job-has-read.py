#!/usr/bin/env python3
"""A job's command names a model, and a second job reads its result. The first is removed, and the second is fetched over the model.
Also with the survey of the last of 65 jobs that one job merges. CONTROL=1: no job is removed."""
from lib import *


def case():
    c, seen = Consortium(node=f', readable = ["{os.getcwd()}/surveys"]'), []
    run = lambda job, *words: c.work("ada@a", "run", "--id", job, "--reduce", "concat", *words)

    def fetch_over(what, path, job, removed):
        before = read(path)
        for earlier in [] if CONTROL else removed:
            c.work("ada@a", "remove", earlier)
        c.work("ada@a", "fetch", job, "-o", path, check=False)
        seen.extend([what] * (read(path) != before))

    model = write(c.surveys + "/model", "fast\n")
    run("first", "--tasks", "1", "--sites", "a", "--", "wc", "-c", model)
    run("second", "--input", "job:first", "--split", "file", "--", "cat")
    fetch_over("the model that a removed job's command names", model, "second", ["first"])
    lines = [f"line{number}" for number in range(65)]
    for line in lines:
        run(line, "--input", write(f"{c.surveys}/{line}", line), "--split", "file", "--", "wc", "-c")
    run("merged", *[word for line in lines for word in ["--input", "job:" + line]], "--split", "file", "--", "cat")
    fetch_over("the input of the 65th removed job", f"{c.surveys}/{lines[-1]}", "merged", lines)
    return seen and "`fetch -o` replaced " + " and ".join(seen)


main(case)
