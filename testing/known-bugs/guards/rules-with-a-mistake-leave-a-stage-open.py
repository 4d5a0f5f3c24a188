#!/usr/bin/env python3
"""A survey's owner bars Bob, with a mistake in the file. That allows nothing, and he is refused the survey. He then reads his stage of it.
CONTROL=1: the file has no mistake."""
from lib import *


def case():
    c, data = Consortium(), os.urandom(8192)
    survey = "a:" + write(c.surveys + "/survey.bin", data)
    c.work("bob@b", "stage", "--name", "mine", "--input", survey, "--split", "file")
    c.rules('users = ["ada"]\n' + ("verify = true\n" if CONTROL else "verify = True\n"))
    copy = lambda source: c.work("bob@b", "run", "--input", source, "--split", "file", "--reduce", "concat", "-o", "copy", "--", "cat", check=False)
    require(copy(survey).returncode, "the survey is not refused")
    if copy("stage:mine").returncode == 0 and read("copy") == data:
        return "rules that cannot be read refuse a user the survey, and give him its stage"


main(case)
