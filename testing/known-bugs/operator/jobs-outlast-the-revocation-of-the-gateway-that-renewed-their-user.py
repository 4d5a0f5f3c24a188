#!/usr/bin/env python3
"""Revoking a gateway shuts out the users whom it has admitted or renewed, so their open jobs must be cancelled.

Here g0 admits the user and g1 renews her, while g0 is down. CONTROL=1: g1 admits her too.
"""

from lib import CONTROL, Consortium, main, until, within


def case():
    consortium = Consortium()
    consortium.list_gateway("a-g1")
    consortium.init(host="a-g0")
    if not CONTROL:
        consortium.user("ada", "a-g0")
    consortium.up("a-g1", secret=True)
    until("the gateways have met", lambda: consortium.order("a-g1", "doctor", check=False).returncode == 0)
    consortium.down("a-g0")
    if CONTROL:
        consortium.user("ada", "a-g1")
    consortium.work("ada", "a", "renew", "--through", consortium.gateways["a-g1"])
    consortium.up("a-g0")

    with open("surveys/shots", "w") as survey:
        survey.write("the survey")
    job = ["--id", "night", "--sites", "b", "--input", "surveys/shots", "--split", "file", "--reduce", "concat"]
    consortium.work("ada", "b", "submit", *job, "--", "sleep", "600")

    def is_running():
        return "night" in consortium.order("b-g0", "site", "jobs").stdout

    until("the job runs", is_running)
    consortium.order("a-g0", "revoke", "a/gateway/g1")
    until("she is shut out", lambda: consortium.work("ada", "b", "status", check=False).returncode != 0)
    if within(20, lambda: not is_running()):
        return None
    return "20 s after the user has been shut out with that gateway, her job still runs"


main(case)
