#!/usr/bin/env python3
"""A large fetch stands still. The user removes its .gridspan-part, as the guide says to give up, and fetches again; that is interrupted.
The first then goes on. It must give the right file, or fail. CONTROL=1: the part file is not removed."""
from lib import *


def case():
    c = WithStores(log_mb=400, round_trip=0.01)
    made = c.random_result("night", 72)
    part = "image.bin.gridspan-part"

    def stopped_fetch():
        """It has opened its draft, and has not finished."""
        child = subprocess.Popen(["gridspan", "fetch", "night", "-o", "image.bin"], env={**os.environ, **c.environment("ada", "a")})
        is_shared = os.path.exists(part)
        # A fetch drops its first, unnamed draft once it has taken the part file.
        until("the fetch has begun", lambda: os.path.exists(part) and bool(glob.glob(".gridspan-*")) == is_shared, pause=0.0005)
        child.send_signal(signal.SIGSTOP)
        if child.poll() is not None or os.path.exists("image.bin"):
            raise SetupFailed("the fetch was too quick")
        return child

    first = stopped_fetch()
    if not CONTROL:
        os.remove(part)
    second = stopped_fetch()
    second.send_signal(signal.SIGTERM)
    second.send_signal(signal.SIGCONT)
    second.wait()
    first.send_signal(signal.SIGCONT)
    code = first.wait(100)
    if os.path.exists("image.bin") and digest("image.bin") != made:
        return f"fetch exits {code}, and image.bin is wrong: it has {os.path.getsize('image.bin')} bytes, and the result {72 * MB}"
    if CONTROL and code:
        raise SetupFailed(f"the fetch exits {code}")


main(case)
