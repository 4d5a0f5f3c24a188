#!/usr/bin/env python3
"""Each of three sites adds a new store host, and dismisses and retires its old one, as the guide says. Site c begins.
The commands at a and b, typed some seconds later, rightly wait for c's copy. Once both have returned, site c is lost.
The result must survive that. CONTROL=1: b's operator types the command only after a's has returned."""
from lib import *
from concurrent.futures import ThreadPoolExecutor


def case():
    c = WithStores(stores=["a-s0", "b-s0", "c-s0"], round_trip=0.02, mbit=50)
    made = c.random_result("night", 32)
    c.all_whole(120)
    for site in "ab":
        c.add_store(f"{site}-s1", 400)

    def retire(host):
        said = c.dismiss(host, limit=150)
        c.destroy(host)
        say(host, "is dismissed", "after waiting" if "Leave" in said.stderr else "at once")
        return time.time()

    retire("c-s0")
    c.down("c-r0")  # the gate: it stands for the hours that a real copy takes
    until("status shows that c lacks the result", lambda: len(c.whole()) == 2)
    with ThreadPoolExecutor() as pool:
        first = pool.submit(retire, "a-s0")
        time.sleep(3)
        second = None if CONTROL else pool.submit(retire, "b-s0")
        time.sleep(6)
        if first.done() or second and second.done():
            raise SetupFailed("a dismissal did not wait for c")
        c.up("c-r0")
        c.add_store("c-s1", 400)
        first = first.result()
        if CONTROL:
            time.sleep(2)
        apart = abs((retire("b-s0") if CONTROL else second.result()) - first)
    c.lose_site("c")
    until("a and b have a scheduler", lambda: c.status("ada", "a", "night"))
    if failure := c.fetches("ada", "a", "night", made, limit=100):
        pieces = [len(c.files(host, "shares")) for host in ("a-s1", "b-s1")]
        return f"two waiting dismissals returned {apart:.2f} s apart, and the loss of one site then lost the result (a and b have {pieces} of 32 pieces): {failure}"


main(case)
