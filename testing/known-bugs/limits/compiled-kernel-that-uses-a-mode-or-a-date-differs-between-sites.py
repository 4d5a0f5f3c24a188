#!/usr/bin/env python3
"""A compiled solver takes `edited` if that is read-only, or newer than `base`. Site b's copies have the same bytes, and neither.
CONTROL=1: site b has the originals."""
import os

from lib import CONTROL, Lab, cc, judge_mix, main, write

PICK = """#include <stdio.h>
#include <sys/stat.h>
int main() {
    struct stat edited, base; stat("edited", &edited); stat("base", &base);
    puts(!(edited.st_mode & 0200) || edited.st_mtime > base.st_mtime ? "edited" : "base");
}"""


def case() -> None:
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as lab:
        models = lab.apps / "models"
        files = {"edited": "new\n", "base": "old\n"}
        for name, text in files.items():
            write(models / name, text, 0o444)
        os.utime(models / "base", (1e9, 1e9))
        cc(lab.apps / "pick", PICK)
        if not CONTROL:
            lab.own_copy("b", models, files)
        run = lab.at_both("job", f"cd {models}; cat $(../pick)")
        if run.rows != {"a new", "b new"}:
            judge_mix(run, "the sites chose different models, and nobody is left out")


main(case)
