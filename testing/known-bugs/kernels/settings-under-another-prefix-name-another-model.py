#!/usr/bin/env python3
"""Sites a and b have a tool under different prefixes. Its etc/tool.conf names the model, and b's still names last year's.
Both models are at both sites. CONTROL=1: the setting has only the file's name, and not its whole path."""
from lib import *
def case():
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for site, version in ("a", "new"), ("b", "old"):
            model = write(L.apps / f"models/{version}.txt", version + "\n")
            write(L.apps / site / "bin/tool", f'#!/bin/sh\n. "$(dirname "$0")/../etc/tool.conf"\ncd {model.parent}\ncat "$model"\n', 0o755)
            write(L.apps / site / "etc/tool.conf", f"model={model.name if CONTROL else model}\n")
            L.kernel_env(site, f"PATH={L.apps / site}/bin:/usr/bin:/bin")
        judge_mix(L.at_both("job", "tool"), "the sites' settings name different models, and neither the settings nor the models are compared")
main(case)
