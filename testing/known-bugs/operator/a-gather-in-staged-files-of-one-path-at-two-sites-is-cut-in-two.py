#!/usr/bin/env python3
"""Sites a and b each export their part of a line under one path, and the parts share cdp 3. Both files are staged whole, and a job
reads the stage by cdp.

CONTROL=1 gives the files different names.
"""
from lib import *


def su(cdps):
    traces = []
    for cdp in cdps:
        header = bytearray(240)
        struct.pack_into("<i", header, 20, cdp)
        struct.pack_into("<hh", header, 114, 8, 4000)
        traces += [header + struct.pack("<f", 1) * 8] * 2
    return b"".join(traces)


class OwnExport(Consortium):
    def up(self, host, *more, **how):
        if host.startswith("b-"):
            how["program"] = f"{self.folder}/at-b"
        return super().up(host, *more, **how)


def case():
    here, other = os.getcwd(), "other.su" if CONTROL else "line.su"
    for path, cdps in ("surveys/line.su", (1, 2, 3)), (f"of-b/{other}", (3, 4, 5)):
        os.mkdir(os.path.dirname(path))
        with open(path, "wb") as file:
            file.write(su(cdps))
    with open("at-b", "w") as file:
        file.write(f"""#!/bin/sh\nexec unshare -m sh -c 'mount --bind {here}/of-b {here}/surveys && exec gridspan "$@"' - "$@"\n""")
    os.chmod("at-b", 0o755)
    c = OwnExport()
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    files = [f"a:{here}/surveys/line.su", f"b:{here}/surveys/{other}"]

    def stack(*inputs):
        return c.work("ada", "a", "run", "--input", *inputs, "--split", "su:cdp", "--reduce", "concat", "-o", "out", "--", "sh", "-c", "echo $GRIDSPAN_KEY", check=False)

    if "a chunk in each" not in (direct := stack(*files)).stderr:
        raise SetupFailed(direct.stderr)
    c.work("ada", "a", "stage", "--name", "line", "--input", *files, "--split", "file")
    ran = stack("stage:line")
    if ran.returncode == 0:
        return f"the files are refused, but on their stage cdp 3 ran as two half gathers, with exit 0: {open('out').read().split()}"
    if "a chunk in each" not in ran.stderr:
        raise SetupFailed(ran.stderr)


main(case)
