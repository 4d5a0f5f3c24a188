#!/usr/bin/env python3
"""An intermediate job ran at three sites. Its export then drops site c, which clears its outputs. Sites a and b may still compute them.
CONTROL=1: the job ran with `--sites a,b`."""
from lib import *


def case():
    c, data = Consortium(), b"".join(b"MARKER" + os.urandom(8186) for _ in range(12))
    files = ["--input", "a:" + write(c.surveys + "/survey.bin", data), "--split", "bytes:8192", *["--sites", "a,b"] * CONTROL]
    c.work("bob@b", "run", "--id", "clean", *files, "--intermediate", "--reduce", "concat", "--", "sh", "-c", "sleep 1; cat")
    require(CONTROL or c.cached("c", b"MARKER"), "c has no output")
    c.rules('sites = ["a", "b"]\n')
    within(30, lambda: not c.cached("c", b"MARKER"))
    done = c.work("bob@b", "run", "--input", "job:clean", "--split", "file", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    if done.returncode or read("copy") != data:
        return f"the cleared outputs are not computed again where the rules allow it: {done.stderr.strip()[-200:]}"


main(case)
