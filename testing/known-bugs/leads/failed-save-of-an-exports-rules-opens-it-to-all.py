#!/usr/bin/env python3
"""The export is for Ada alone. A save of its rules fails after the file was opened, which leaves it empty.
CONTROL=1: the save fails a few bytes later."""
from lib import *


def case():
    c = Consortium()
    survey = write(c.surveys + "/survey.bin", os.urandom(20000))
    c.rules('users = ["ada"]\n')
    copy = lambda: c.work("bob@b", "run", "--input", "a:" + survey, "--split", "file", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    require((done := copy()).returncode == 3, done)
    edited = write("edited", 'users = ["ada", "cleo"]\n')
    saved = subprocess.run(["prlimit", "--core=0", f"--fsize={12 if CONTROL else 0}", "cp", edited, c.surveys + "/gridspan-export.toml"], capture_output=True)
    require(saved.returncode, "the save did not fail")
    if (done := copy()).returncode == 0 and read("copy") == read(survey):
        return "Bob, whom both the old and the new rules bar, gets the whole survey with exit 0"
    require(done.returncode in (2, 3) and "gridspan-export.toml" in done.stderr, done)


main(case)
