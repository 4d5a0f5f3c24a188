#!/usr/bin/env python3
"""An MPI job of release 0.5 has updated two places of the user's image, and has a checkpoint, when the consortium is upgraded.
Nobody has touched the image since, so `wait` brings it back as the checkpoint has it.

CONTROL=1 comes from release 0.4.
"""
from lib import *

RANK = """for at in 3 200000; do printf '\\1' | dd of=image bs=1 seek=$at conv=notrunc; done
for step in 1 2 3; do echo >restart.$step; sleep 1; done; sleep 600"""


def case():
    c = Earlier("0_4" if CONTROL else "0_5")
    c.user("ada", "a-g0")
    c.wait_for_nodes("ada", "a")
    os.mkdir("surveys/case")
    image = bytearray(b"\0\2" * 150_000)
    with open("surveys/case/image", "wb") as file:
        file.write(image)
    words = [c.program, "mpirun", "--id", "night", "-n", "1", "--mpi", "mpich", "--checkpoint-on", "restart.*", "sh", "-c", RANK]
    quiet = dict.fromkeys(["stdin", "stdout", "stderr"], subprocess.DEVNULL)
    mpirun = subprocess.Popen(words, cwd="surveys/case", env={**os.environ, **c.environment("ada", "a")}, **quiet)
    until("a checkpoint", lambda: "checkpoint 2 saved" in c.work("ada", "a", "status", "night", check=False).stdout)
    mpirun.kill()
    c.upgrade()

    said = c.work("ada", "a", "wait", "night", cwd="surveys/case", check=False).stderr
    image[3] = image[200_000] = 1
    with open("surveys/case/image", "rb") as file:
        if file.read() != image:
            return f"the image lacks the update, and wait says: {next(line for line in said.splitlines() if 'image' in line).strip()}"


main(case)
