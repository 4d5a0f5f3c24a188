#!/usr/bin/env python3
"""P17. A cached function of the user's module sets up an installed package and returns its settings. The program has called it
before it submits. CONTROL=1: it has not."""
from lib import CONTROL, main, python_job

PACKAGE = """
_settings = {"order": 2}
def configure(**settings): _settings.update(settings)
def width(): return _settings["order"] + 1
"""
MODULE = """
import functools, stencils
@functools.cache
def set_up():
    stencils.configure(order=8)
    return {"scale": 10}
"""


def case():
    python_job(f"""
        with open("common.py", "w") as file: file.write({MODULE!r})
        import importlib; importlib.invalidate_caches()
        import common
        {"" if CONTROL else "common.set_up()"}
        def shot(chunk):
            return [common.set_up()["scale"] * common.stencils.width()]
    """, packages={"stencils": PACKAGE}, refusal="stencils")


main(case)
