"""Stands in front of a store on this host's loopback, and tells every fourth read to slow down.

It adds a line to `served` for each answer with an object's bytes: who asked, for which path, and how many.
"""

import http.client
import http.server
import itertools
import sys

OWN_ADDRESS, OWN_PORT, STORE_PORT = sys.argv[1], int(sys.argv[2]), int(sys.argv[3])
requests = itertools.count()


class Relay(http.server.BaseHTTPRequestHandler):
    def do_GET(self) -> None:
        if next(requests) % 4 == 3:
            return self.send_error(503, "Slow Down")
        store = http.client.HTTPConnection("127.0.0.1", STORE_PORT)
        store.request(self.command, self.path, headers=dict(self.headers))
        answer = store.getresponse()
        body = answer.read()
        if body and "?" not in self.path:
            with open("served", "a") as served:
                served.write(f"{self.client_address[0]} {self.path} {len(body)}\n")
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        self.end_headers()
        self.wfile.write(body)
        return None

    do_HEAD = do_GET


class Server(http.server.ThreadingHTTPServer):
    request_queue_size = 256


Server((OWN_ADDRESS, OWN_PORT), Relay).serve_forever()
