#!/bin/bash
# Needs root, to have two accounts: the daemons' ($ACCOUNT) and eve's ($EVE, default daemon). eve can log in on the node, and owns a folder in
# an export. Her kernel sends one end of a socket pair to her datagram socket there, which needs no `connect`. She hands back a
# descriptor of `/`, through which the kernel reads the node's key. CONTROL=1: she sends no descriptor.
. "$(dirname "$(readlink -f "$0")")/lib.sh"
EVE=${EVE:-daemon}; [ "$(id -u)" = 0 ] && [ "$ACCOUNT" != root ] || fail "it needs root, and an ordinary account for the daemons"
mkdir -m 777 export/eve; chown "$EVE" export/eve
found; node n1 a --export "$W/export"; user a eve; ready eve
eve() { timeout 60 setpriv --reuid "$EVE" --regid "$(id -g "$EVE")" --clear-groups "$@"; }
key=$D/n1/node/key.pem; eve cat "$key" >/dev/null 2>&1 && fail "eve can read the key anyway"
eve python3 -c 'import os, socket, sys
os.umask(0); door = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); door.bind(sys.argv[1]); door.settimeout(30)
socket.send_fds(socket.socket(fileno=socket.recv_fds(door, 1, 1)[1][0]), [b"x"], [] if sys.argv[2] == "1" else [os.open("/", os.O_PATH)])' "$W/export/eve/door" "$CONTROL" &
cat >kernel.py <<'END'
import os, socket, sys
try:
    it, hers = socket.socketpair(); rights = (socket.SOL_SOCKET, socket.SCM_RIGHTS, hers.fileno().to_bytes(4, sys.byteorder))
    socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM).sendmsg([b"x"], [rights], 0, sys.argv[1] + "/door")
    for root in socket.recv_fds(it, 1, 1)[1]:
        print(os.read(os.open(sys.argv[2][1:], os.O_RDONLY, dir_fd=root), 27).decode())
        reader = os.open(sys.argv[1][1:] + "/reader", os.O_WRONLY | os.O_CREAT, dir_fd=root)
        os.write(reader, open("/bin/cat", "rb").read()); os.fchmod(reader, 0o4755)
except OSError as error: print(error)
print("tried")
END
sleep 1; as eve run --tasks 1 -b k=kernel.py --reduce concat -o got -- python3 {k} "$W/export/eve" "$key" >log 2>&1; grep -qs tried got || fail "$(cat log)"
grep -q 'PRIVATE KEY' got && defect "eve's kernel read the node's key$([ -u export/eve/reader ] && echo ", and left $(stat -c '%A %U' export/eve/reader) reader")"
holds
