#!/usr/bin/env python3
"""Before the first `up`, one site's operator mounts a large empty disk at the replica's data folder. The consortium must come up.

CONTROL=1 does not make the folder.
"""
from lib import *


class Prepared(Consortium):
    def found(self, init):
        if not CONTROL:
            os.makedirs(self.data("b-r0"))
            subprocess.check_call(["mount", "-t", "tmpfs", "none", self.data("b-r0")])
        self.init()
        for hosts in [self.gateways, self.replicas]:
            self.each(hosts, lambda host: self.up(host, secret=True))


def case():
    c = Prepared()
    if (done := c.order("a-g0", "upgrade", "wait", "--timeout", "40s", check=False)).returncode:
        return f"every `up` exits 0, and 40 s later {done.stderr.strip()[:400]}"


main(case)
