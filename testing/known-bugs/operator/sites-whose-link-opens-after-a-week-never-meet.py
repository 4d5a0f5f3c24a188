#!/usr/bin/env python3
"""All hosts join in time with their secrets (which last 12 s here, and a week by default). Each site has two gateways. Their outside ports are forwarded only after
the secrets have expired. The sites must then meet, at the latest after `doctor`'s remedy.

CONTROL=1 forwards the ports in time.
"""
from lib import *


class Late(Consortium):
    def list_gateway(self, host):
        super().list_gateway(host)
        self.gateways[host] += f",127.0.0.1:{self.port + 200}"

    def found(self, init):
        self.init("--expires", "12s")
        self.expiry = time.time() + 13
        for hosts in [self.gateways, self.replicas]:
            self.each(hosts, lambda host: self.up(host, secret=True))


def case():
    c = Late({site: (2, 1, 0) for site in "abc"})
    if not CONTROL:
        time.sleep(max(0, c.expiry - time.time()))
    for address in c.gateways.values():
        port = int(address.split(",")[0].rsplit(":")[1])
        delay(port + 200, port, 0)
    if c.order("a-g0", "upgrade", "wait", "--timeout", "30s", check=False).returncode:
        c.init()
        c.each(c.gateways, lambda host: c.up(host, secret=True, check=False))
        if c.order("a-g0", "upgrade", "wait", "--timeout", "15s", check=False).returncode:
            return "the sites never meet, even with new secrets; doctor: " + c.order("a-g0", "doctor", check=False).stdout.splitlines()[0]


main(case)
