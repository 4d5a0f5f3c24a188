"""Starts Dask or Ray on an open lab, for the scripts that time Gridspan beside them. The lab ends them as it goes down.

Each has its scheduler on one site's login host, and workers on each site's first compute host. Work that needs
the login host's files asks for the resource `login`, and work that must run at a site asks for the site's name.
"""

import json
import os
import secrets
import subprocess
import sys
from pathlib import Path
from typing import Any

DASK_PORT, RAY_PORT = 8786, 6379
PLENTY = 10_000
# Ray's processes look for a route to a public server even when they are told their address, unless clusters are
# switched off. So they are off, but for `ray start` itself, which is given the answer.
RAY = """
import sys
from ray._private import ray_constants, services
from ray.scripts.scripts import main
ray_constants.ENABLE_RAY_CLUSTER, services.get_node_ip_address = True, lambda *_: sys.argv[2].partition("=")[2]
main()
"""


def addresses() -> dict[tuple[str, str], str]:
    hosts = json.loads(subprocess.check_output(["gridspan", "lab", "hosts"]))
    return {(host["site"], host["name"]): host["address"] for host in hosts}


def start(site: str, place: str, *words: str) -> subprocess.Popen[bytes]:
    """What it prints goes to the file that $PEERS_LOG names, if any."""
    command = ["gridspan", "lab", "exec", site, place, "--", *words]
    with open(os.environ.get("PEERS_LOG", os.devnull), "a") as log:
        return subprocess.Popen(command, stdin=subprocess.DEVNULL, stdout=log, stderr=log)


def start_dask(home: str, slots: dict[str, int], *, threads: bool = False) -> str:
    """With `threads` a site has one process, as Dask advises for tasks that release the GIL, and `home` has a reader."""
    address, dask = addresses(), [sys.executable, "-m", "dask"]
    scheduler = f"tcp://{address[home, 'login']}:{DASK_PORT}"
    start(home, "--host=login", *dask, "scheduler", f"--host={scheduler}", "--no-dashboard")

    def start_worker(site: str, host: str, *options: str) -> None:
        common = [f"--host={address[site, host]}", "--no-dashboard", "--memory-limit=0"]
        start(site, f"--host={host}", *dask, "worker", scheduler, *common, *options)

    for site, count in slots.items():
        if threads:
            start_worker(site, "host0", f"--nthreads={count}", f"--resources=slot={count} {site}={PLENTY}")
        else:
            start_worker(site, "host0", "--nthreads=1", f"--nworkers={count}")
    if threads:
        start_worker(home, "login", "--nthreads=4", f"--resources=login={PLENTY}")
    return scheduler


def start_ray(home: str, slots: dict[str, int], folder: Path, store_bytes: int = 10**9) -> str:
    # Without this file Ray asks the clouds' metadata services where it is, even with its statistics off.
    (folder / "ray_bootstrap_config.yaml").write_text("provider: {type: local}\n")
    os.environ.update(HOME=str(folder), RAY_TMPDIR=str(folder), RAY_USAGE_STATS_ENABLED="0")
    os.environ.update(RAY_ENABLE_WINDOWS_OR_OSX_CLUSTER="0", RAY_AUTH_TOKEN=secrets.token_hex(32))
    address = addresses()
    head = f"{address[home, 'login']}:{RAY_PORT}"

    def start_node(site: str, host: str, cores: int, resource: str, *options: str) -> None:
        ray = [sys.executable, "-c", RAY, "start", f"--node-ip-address={address[site, host]}"]
        sizes = [f"--num-cpus={cores}", f"--object-store-memory={store_bytes}"]
        resources = f"--resources={json.dumps({resource: PLENTY})}"
        if start(site, f"--host={host}", *ray, *sizes, resources, *options).wait():
            raise RuntimeError(f"Ray did not start on {site}'s {host}")

    start_node(home, "login", 0, "login", "--head", f"--port={RAY_PORT}", "--include-dashboard=false")
    for site, count in slots.items():
        start_node(site, "host0", count, site, f"--address={head}")
    return head


def join_dask(scheduler: str, workers: int) -> Any:
    import distributed

    client = distributed.Client(scheduler, timeout=60, direct_to_workers=True)
    client.wait_for_workers(workers, timeout=120)
    return client


def join_ray(head: str) -> Any:
    import ray

    ray.init(address=head, _node_ip_address=head.partition(":")[0], logging_level="ERROR", log_to_driver=False)
    return ray
