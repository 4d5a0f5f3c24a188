#!/usr/bin/env python3
"""A tool asks whether a table is empty or a helper can be run, or looks for a plug-in. Site b's prefix gives
another answer. CONTROL=1: both sites use the same prefix."""
from lib import *
CASES = {
    "size": ("if [ -s share/statics ]; then echo new; else echo old; fi", {"share/statics": "1"}, {"share/statics": ""}),
    "mode": ("if [ -x libexec/fast ]; then echo new; else echo old; fi", {"libexec/fast": "#!/bin/sh\n"}, {"libexec/fast": "#!/bin/sh\n"}),
    "plug-in": ("if [ -e lib/fast.so ]; then echo new; else echo old; fi", {"lib/fast.so": "", "lib/README": ""}, {"lib/README": ""}),
}
def case():
    seen = []
    with Lab(nodes={"a": 2, "b": 2, "c": 0}) as L:
        for name, (line, *files) in CASES.items():
            (L.apps / name).mkdir()
            for site, own in zip("ab", files, strict=True):
                prefix = "first" if CONTROL or site == "a" else "second"
                own = {**own, "bin/tool": f'#!/bin/sh\ncd "$(dirname "$0")/.."\n{line}\n'}
                L.own_copy(site, L.apps / name, {f"{prefix}/{path}": text for path, text in own.items()})
                L.kernel_env(site, f"PATH={L.apps / name / prefix}/bin:/usr/bin:/bin")
                if (name, site) == ("mode", "b"):
                    L.on_host(site, L.hosts(site)[0], f"chmod -x {L.apps / name / prefix}/libexec/fast")
            try: judge_mix(L.at_both(name, "tool", tasks=12), name)
            except Defect as one: seen.append(str(one))
    if seen: defect("; ".join(seen))
main(case)
