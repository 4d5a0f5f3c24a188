#!/usr/bin/env python3
"""A Fortran kernel reads /tmp/gain, which its command names. Its `open` first asks for the right to write too, and does without.
It runs under --local, where no mount namespace can be made. CONTROL=1: one can."""
from lib import *
SOURCE = "character(99) :: path; call getarg(1, path); open(7, file=path, status='old'); read(7, *) i; print *, i; end"
def case():
    script = f"""mount -t tmpfs tmpfs /tmp; mount -t tmpfs tmpfs /mnt; cd /mnt; gfortran -ffree-form -x f95 - -o k; echo 3 >/tmp/gain
        {"" if CONTROL else "echo 0 >/proc/sys/user/max_mnt_namespaces"}
        gridspan run --local --tasks 1 --reduce concat -o /dev/stdout -- ./k /tmp/gain"""
    r = sp.run(["unshare", "-rm", "sh", "-ec", script], input=SOURCE, capture_output=True, text=True, timeout=60, check=False)
    if "tried to write" in r.stderr: defect(f"exit {r.returncode}: the kernel is said to have tried to write a file that it only reads")
    need(r.stdout.split() == ["3"], r.stderr)
main(case)
