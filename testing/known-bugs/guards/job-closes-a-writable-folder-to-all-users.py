#!/usr/bin/env python3
"""A node lists `project` as readable, and `project/scratch` as writable. Bob's kernel leaves a file of rules in the scratch folder.
Ada's job, which is running and writes there, must not suffer. CONTROL=1: his file has another name."""
from lib import *


def case():
    scratch = os.path.abspath("project/scratch")
    os.makedirs(scratch)
    c = Consortium(node=f', readable = ["{os.path.dirname(scratch)}"]')
    settings = c.home("a-n0") + "/gridspan.toml"
    c.down("a-n0")
    write(settings, read(settings).decode().replace(c.gates, scratch))
    c.up("a-n0")
    one = ["--tasks", "1", "--sites", "a", "--reduce", "concat"]
    c.work("ada@a", "submit", "--id", "long", *one, "--", "sh", "-c", "echo >>$0/starts && sleep 15 && echo >$0/ended && echo done", scratch)
    until("her kernel runs", lambda: os.path.exists(scratch + "/starts"))
    name = "other.toml" if CONTROL else "gridspan-export.toml"
    c.work("bob@b", "run", *one, "-o", "out", "--", "sh", "-c", f"""echo 'users = ["bob@b"]' >$0/{name}; echo""", scratch)
    done = c.work("ada@a", "wait", "long", check=False)
    if done.returncode or read(scratch + "/starts") != b"\n":
        return f"one user's kernel stopped another's and closed the writable folder to her: exit {done.returncode}, {' '.join(done.stderr.split())[-200:]}"


main(case)
