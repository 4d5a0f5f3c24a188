"""Emulated sites on this machine."""

import itertools
import json
import os
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import weakref
from pathlib import Path
from typing import Any

from . import _native
from ._errors import LabError, argument
from ._results import PathName

# The labs that are open. Jobs go to the last.
_open: list["Lab"] = []


class Lab:
    """A consortium of real daemons on emulated links. It is up when this returns.

    Until it is closed, jobs go to it unless they name a `home`. You are a user of its first site,
    which exports the folder `export`. Its sites are `site0`, `site1` and so on, all linked alike;
    or else those of the file `topology`, with each site's nodes divided by `thin`.
    """

    sites: list[str]
    """The sites' names. Yours is the first."""

    def __init__(
        self,
        sites: int = 3,
        nodes: int = 2,
        *,
        mbit: float = 1000,
        rtt_ms: float = 20,
        topology: PathName | None = None,
        thin: int = 1,
        export: PathName = ".",
    ) -> None:
        with argument("sites, nodes, mbit or rtt_ms", "give numbers"):
            uniform = _topology(sites, nodes, mbit, rtt_ms)
        if sites < 3:
            raise LabError(f"sites={sites}: a lab needs three or more, to survive the loss of one")
        with argument("export", "name a folder that exists"):
            os.scandir(exported := os.path.realpath(export)).close()
        self._program = _program()
        folder = Path(tempfile.mkdtemp(prefix="gridspan-lab-", dir=_scratch_outside(exported)))
        (folder / "topology.toml").write_text(uniform)
        self._environment = {**os.environ, "GRIDSPAN_LAB": str(folder)}
        options = [f"--thin={thin}", "--hosts=1", f"--export={exported}"]
        options += [f"--per-site={prefix}" for prefix in {sys.prefix, sys.base_prefix}]
        with open(folder / "errors", "w") as errors:
            server = subprocess.Popen(
                [self._program, "lab", "serve", *options, str(topology or folder / "topology.toml")],
                stdin=subprocess.PIPE,
                stdout=subprocess.PIPE,
                stderr=errors,
                env=self._environment,
                # Interrupting a notebook's cell must not end the lab.
                start_new_session=True,
            )
        self._stop = weakref.finalize(self, _stop, server, folder, self._environment, os.getpid())
        assert server.stdout is not None
        if not (line := server.stdout.readline()):
            server.wait()
            why = (folder / "errors").read_text().removeprefix("gridspan: ").strip()
            self._stop()
            raise LabError(f"the lab did not start: {why}")
        self._relay = json.loads(line)
        self.sites = self._relay["sites"]
        self._clients: weakref.WeakSet[_native.Client] = weakref.WeakSet()
        _open.append(self)

    def event(self, **fields: Any) -> list[str]:
        """Applies a fault now, such as `do="kill", what="scheduler"`, and returns whom it hit."""
        with argument("event", "give numbers, strings and lists of strings"):
            text = ", ".join(f"{name} = {json.dumps(value)}" for name, value in fields.items())
        return self._ask("event", f"{{ {text} }}").splitlines()

    def bytes(self) -> dict[tuple[str, str], int]:
        """What each link has carried so far, by the sites that it leads from and to."""
        return {(it["from"], it["to"]): it["bytes"] for it in json.loads(self._ask("bytes"))}

    def close(self) -> None:
        """Stops the lab, and deletes its jobs and their saved results. Unfinished futures fail."""
        if self in _open:
            _open.remove(self)
        for client in list(self._clients):
            client.abandon("the lab was closed first: wait for results while it is open")
        self._stop()

    def __enter__(self) -> "Lab":
        return self

    def __exit__(self, *_: object) -> None:
        self.close()

    def _ask(self, *words: str) -> str:
        self._require_open()
        command = [self._program, "lab", *words]
        done = subprocess.run(command, env=self._environment, capture_output=True, text=True)
        if done.returncode != 0:
            raise LabError(done.stderr.removeprefix("gridspan: ").strip())
        return done.stdout

    def _require_open(self) -> None:
        if not self._stop.alive:
            raise LabError("this lab is closed: start another with gridspan.Lab()")


def is_lab(home: "PathName | Lab | None") -> bool:
    """Whether jobs go to a lab of this program's, whose nodes can read its environment."""
    return isinstance(home, Lab) or home is None and bool(_open)


def connect(home: "PathName | Lab | None") -> _native.Client:
    """A client for this home, or else for the lab that is open, or else for $GRIDSPAN_HOME."""
    home = _open[-1] if home is None and _open else home
    if isinstance(home, Lab):
        home._require_open()
        client = _native.Client(home._relay["home"], home._relay["gateways"])
        home._clients.add(client)
        return client
    with argument("home", "name the folder that `gridspan join` wrote"):
        return _native.Client(home, [])


def _scratch_outside(exported: str) -> str:
    """The lab's keys lie in its folder, and nodes refuse to export a folder above those."""
    for scratch in (tempfile.gettempdir(), "/tmp", "/var/tmp"):
        if not Path(scratch).resolve().is_relative_to(exported) and os.access(scratch, os.W_OK):
            return scratch
    raise LabError(f"export={exported} holds every temporary folder: export a narrower one")


def _topology(sites: int, nodes: int, mbit: float, rtt_ms: float) -> str:
    names = [f"site{number}" for number in range(sites)]
    lines = [
        f'[[site]]\nname = "{name}"\nnodes = {nodes:d}\nreplicas = {int(number < 3)}'
        for number, name in enumerate(names)
    ]
    lines += [
        f'[[link]]\nbetween = ["{one}", "{other}"]\nmbit = {mbit:f}\nrtt_ms = {rtt_ms:f}'
        for one, other in itertools.combinations(names, 2)
    ]
    return "\n".join(lines)


def _program() -> str:
    """The command that was installed with this package, or else the one on the PATH."""
    folders = [sysconfig.get_path("scripts"), sysconfig.get_path("scripts", "posix_user")]
    found = shutil.which("gridspan", path=os.pathsep.join([*folders, *os.get_exec_path()]))
    if found is None:
        raise LabError("a lab needs the `gridspan` command: install the wheel, which includes it")
    return found


def _stop(server: "subprocess.Popen[bytes]", folder: Path, environment: dict[str, str], owner: int) -> None:
    # A child of `fork` inherits the finaliser, but not the lab.
    if os.getpid() == owner:
        assert isinstance(server.args, list)
        subprocess.run([server.args[0], "lab", "down"], env=environment, capture_output=True)
        server.kill()
        server.communicate()
        shutil.rmtree(folder, ignore_errors=True)
