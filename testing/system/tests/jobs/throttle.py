"""Stands in front of a store on this host's loopback, and tells every fourth request to slow down."""

import http.client
import http.server
import itertools
import sys

OWN_PORT, STORE_PORT = map(int, sys.argv[1:])
requests = itertools.count()


class Relay(http.server.BaseHTTPRequestHandler):
    def do_GET(self):
        if next(requests) % 4 == 3:
            return self.send_error(503, "Slow Down")
        store = http.client.HTTPConnection("127.0.0.1", STORE_PORT)
        store.request(self.command, self.path, headers=dict(self.headers))
        answer = store.getresponse()
        self.send_response_only(answer.status)
        for name, value in answer.getheaders():
            if name.lower() not in ("transfer-encoding", "connection"):
                self.send_header(name, value)
        self.end_headers()
        return self.wfile.write(answer.read())

    do_HEAD = do_GET


http.server.ThreadingHTTPServer.request_queue_size = 256
http.server.ThreadingHTTPServer(("127.0.0.1", OWN_PORT), Relay).serve_forever()
