"""Rank 1 listens, and rank 0 tries to connect: to it, and to each ADDRESS:PORT that it is given.

Rank 0 prints where rank 1 listens and its own socket, and then waits for the file GATE.
"""

import os
import socket
import sys
import time

door = socket.create_server(("", 0))

from mpi4py import MPI  # Ports are made known to the other ranks in MPI_Init.


def knock(address):
    host, port = address.split(":")
    try:
        with socket.create_connection((host, int(port)), timeout=20) as connection:
            return connection.recv(9).decode()
    except TimeoutError:
        return "unanswered"
    except OSError:
        return "refused"


own = os.popen("hostname -I").read().split()[0] + f":{door.getsockname()[1]}"
address = MPI.COMM_WORLD.bcast(own, root=1)
gate, *others = sys.argv[1:]
if MPI.COMM_WORLD.rank == 1:
    door.accept()[0].sendall(b"welcome")
else:
    print(*map(knock, others), knock(address), address, os.environ["GRIDSPAN_RANK_SOCKET"])
    while not os.path.exists(gate):
        time.sleep(0.05)
MPI.COMM_WORLD.Barrier()
