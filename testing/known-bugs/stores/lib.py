"""A consortium on loopback, founded and run with the commands of docs/guide/operating.md and changing-hosts.md.

Each host is a folder. The script runs in network, mount and process namespaces of its own, so it
takes no port of the machine and leaves no process. VERBOSE=1 prints every command; KEEP=1 keeps the folder.
"""
import glob, hashlib, json, os, shutil, signal, struct, subprocess, sys, tempfile, time, traceback

CONTROL = os.environ.get("CONTROL") == "1"
VERBOSE = os.environ.get("VERBOSE") == "1"
BEGAN = time.time()


class SetupFailed(Exception):
    pass


def say(*words):
    print(f"[{time.time() - BEGAN:6.1f}]", *words, file=sys.stderr, flush=True)


def main(case):
    """Runs case(), which returns None if the promise holds and else what was seen."""
    if "CASE_FOLDER" not in os.environ:
        folder = tempfile.mkdtemp(prefix="case.", dir=os.environ.get("WORK_PARENT", "/var/tmp"))
        os.chmod(folder, 0o755)
        user = [] if os.geteuid() == 0 else ["-r"]
        inner = 'ip link set lo up && mount -t tmpfs none /dev/shm || exit 2; "$@"; exit $?'
        signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
        try:
            code = subprocess.call(
                ["unshare", *user, "-n", "-m", "-p", "-f", "--mount-proc", "--kill-child", "bash", "-c", inner, "-",
                 sys.executable, "-B", os.path.abspath(sys.argv[0]), *sys.argv[1:]], env={**os.environ, "CASE_FOLDER": folder})
        finally:
            if os.environ.get("KEEP") == "1":
                say("kept", folder)
            else:
                shutil.rmtree(folder, ignore_errors=True)
        sys.exit(code)
    os.chdir(os.environ["CASE_FOLDER"])
    os.environ["HOME"] = os.getcwd()
    for name in ["GRIDSPAN_HOME", "GRIDSPAN_ROOT", "GRIDSPAN_FOLDER", "GRIDSPAN_SITE", "VIRTUAL_ENV", "PYTHONPATH"]:
        os.environ.pop(name, None)
    try:
        seen = case()
    except Exception:
        traceback.print_exc()
        print("the set-up failed")
        sys.exit(2)
    print(f"DEFECT: {seen}" if seen else "holds")
    sys.exit(1 if seen else 0)


def until(what, holds, limit=60, pause=0.3):
    """Waits for a step of the set-up."""
    if not (value := within(limit, holds, pause)):
        raise SetupFailed(f"not within {limit} s: {what}")
    return value


def within(limit, holds, pause=0.3):
    end = time.time() + limit
    while not (value := holds()) and time.time() < end:
        time.sleep(pause)
    return value


def digest(path):
    return hashlib.sha256(open(path, "rb").read()).hexdigest()


def delay(port, to, seconds, mbit=None):
    """Forwards a TCP port, with this delay and rate in each direction."""
    import asyncio, threading

    async def pump(reader, writer):
        loop = asyncio.get_running_loop()
        queue = asyncio.Queue()

        async def send():
            while (item := await queue.get())[1]:
                await asyncio.sleep(item[0] - loop.time())
                writer.write(item[1])
            writer.close()
        sending = asyncio.create_task(send())
        try:
            while data := await reader.read(1 << 16):
                queue.put_nowait((loop.time() + seconds, data))
                if mbit:
                    await asyncio.sleep(len(data) * 8e-6 / mbit)
        except OSError:
            pass
        queue.put_nowait((0, b""))
        await sending

    async def forward(reader, writer):
        try:
            far_reader, far_writer = await asyncio.open_connection("127.0.0.1", to)
        except OSError:
            return writer.close()
        await asyncio.gather(pump(reader, far_writer), pump(far_reader, writer))

    async def serve():
        await (await asyncio.start_server(forward, "127.0.0.1", port)).serve_forever()
    import logging
    logging.getLogger("asyncio").setLevel(logging.CRITICAL)
    threading.Thread(target=lambda: asyncio.run(serve()), daemon=True).start()


class Consortium:
    """sites is {"a": (gateways, replicas, nodes)}. Hosts are named a-g0, a-r0, a-n0."""

    def __init__(self, sites=None, program="gridspan", settings="", init=(), cores=2, round_trip=None, mbit=None):
        self.round_trip, self.mbit = round_trip, mbit
        self.program, self.settings, self.cores = program, settings, cores
        self.folder = os.getcwd()
        self.root = f"{self.folder}/offline"
        self.gateways, self.replicas, self.nodes, self.port = {}, {}, [], 23500
        self.programs, self.extra = {}, {}
        os.makedirs("surveys", exist_ok=True)
        for site, (gateways, replicas, nodes) in (sites or {s: (1, 1, 1) for s in "abc"}).items():
            for i in range(gateways):
                self.list_gateway(f"{site}-g{i}")
            for i in range(replicas):
                self.list_replica(f"{site}-r{i}")
            self.nodes += [f"{site}-n{i}" for i in range(nodes)]
        self.found(init)

    def found(self, init):
        self.init(*init)
        for hosts in [self.gateways, self.replicas, self.nodes]:
            self.each(hosts, lambda host: self.up(host, secret=True))
        self.all_vote()

    def each(self, hosts, act):
        from concurrent.futures import ThreadPoolExecutor
        with ThreadPoolExecutor(16) as pool:
            return list(pool.map(act, list(hosts)))

    def hosts(self, site=None):
        return [h for h in [*self.gateways, *self.replicas, *self.nodes] if site in (None, h.split("-")[0])]

    def list_gateway(self, host):
        self.port += 1
        self.gateways[host] = f"127.0.1.{self.port - 23500}:{self.port}"
        if self.round_trip:
            delay(self.port + 200, self.port, self.round_trip / 2, self.mbit)
            self.gateways[host] += f",127.0.0.1:{self.port + 200}"

    def list_replica(self, host):
        self.replicas[host] = host

    def describe(self):
        with open("consortium.toml", "w") as file:
            for site in dict.fromkeys(host.split("-")[0] for host in self.gateways):
                table = lambda hosts: ", ".join(f'{h.split("-")[1]} = "{v}"' for h, v in hosts.items() if h.startswith(site + "-"))
                file.write(f'[[site]]\nname = "{site}"\ngateways = {{ {table(self.gateways)} }}\nreplicas = {{ {table(self.replicas)} }}\n'
                           f'exports = ["{self.folder}/surveys"]\nports = "24000-24499"\nnode = {{ cores = {self.cores}, pin = false }}\n'
                           f'{self.settings}\n{self.extra.get(site, "")}\n')

    def init(self, *more, host="laptop", **how):
        self.describe()
        done = self.gs("init", "consortium.toml", "--folder", host, "--root", self.root, *more, **how)
        if done.returncode == 0:
            shutil.copytree(f"{host}/secrets", "secrets", dirs_exist_ok=True)
        return done

    def gs(self, *words, check=True, limit=60, env=None, program=None, input=None, cwd=None):
        if env is None:
            env = {}
        words = [program or self.program, *map(str, words)]
        try:
            done = subprocess.run(words, capture_output=True, text=True, errors="replace", timeout=limit, env={**os.environ, **env},
                                  input=input or "", cwd=cwd, check=False)
        except subprocess.TimeoutExpired as late:
            done = subprocess.CompletedProcess(words, 124, (late.stdout or b"").decode(), (late.stderr or b"").decode() + "(timed out)")
        if VERBOSE and "--json" not in words:
            say("$", " ".join(words)[:200], "->", done.returncode, (done.stdout + done.stderr).strip()[-900:])
        if check and done.returncode:
            raise SetupFailed(f"{' '.join(words)[:300]}: exit {done.returncode}: {done.stderr[-2000:]}")
        return done

    def up(self, host, *more, secret=False, **how):
        site = host.split("-")[0]
        name = self.gateways[host].split(",")[0].rsplit(":", 1)[0] if host in self.gateways else host
        first = [f"secrets/{site}.secret", "--host", name] if secret else []
        how.setdefault("program", self.programs.get(host))
        return self.gs("up", *first, "--folder", host, *more, **how)

    def down(self, host):
        return self.gs("down", "--folder", host, program=self.programs.get(host))

    def role(self, host):
        return {"g": "gateway", "r": "replica", "n": "node", "s": "store"}[host.split("-")[1][0]]

    def home(self, host):
        return f"{self.folder}/{host}/{self.role(host)}"

    def data(self, host):
        return self.home(host) + "-data"

    def log(self, host):
        return open(self.home(host) + ".log").read()

    def signal(self, host, number):
        try:
            pid = int(open(self.home(host) + ".pid").read())
            if self.home(host).encode() in open(f"/proc/{pid}/cmdline", "rb").read():
                os.kill(pid, number)
        except (OSError, ValueError):
            pass

    def kill(self, *hosts):
        for host in hosts:
            self.signal(host, signal.SIGKILL)
        time.sleep(0.3)

    def order(self, host, *words, root=False, **how):
        env = {"GRIDSPAN_HOME": self.home(host), **({"GRIDSPAN_ROOT": self.root} if root else {})}
        how.setdefault("program", self.programs.get(host))
        return self.gs(*words, env=env, **how)

    def all_vote(self, at=None, limit=60):
        at = at or next(iter(self.gateways))
        return self.order(at, "upgrade", "wait", "--timeout", f"{limit}s", limit=limit + 40)

    def user(self, name, gateway):
        site = gateway.split("-")[0]
        invitation = self.order(gateway, "invite", f"{site}/user/{name}").stdout
        self.gs("join", "--home", f"{self.folder}/users/{name}", "-", input=invitation)

    def environment(self, name, site):
        return {"GRIDSPAN_HOME": f"{self.folder}/users/{name}", "GRIDSPAN_SITE": site}

    def work(self, name, site, *words, **how):
        return self.gs(*words, env=self.environment(name, site), **how)

    def status(self, name, site, *job):
        done = self.work(name, site, "status", "--json", *job, check=False, limit=20)
        return json.loads(done.stdout) if done.stdout.startswith("{") else {}

    def fetches(self, name, site, job, expected, limit=40):
        """None if the job's result has this digest, and else what went wrong."""
        out = f"fetched-{job}-{site}"
        done = self.work(name, site, "fetch", job, "--output", out, check=False, limit=limit)
        if done.returncode:
            return f"fetch {job} at {site} exits {done.returncode}: {done.stderr.strip()[-400:]}"
        got = digest(out)
        os.remove(out)
        return None if got == expected else f"fetch {job} at {site} exits 0 with other bytes"


MB = 1 << 20


def small_disk(path, mb):
    """Only this script's processes see it."""
    os.makedirs(path, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mb}m,mode=755", "small", path], check=True)


def flip(path, offset):
    with open(path, "r+b") as file:
        file.seek(offset)
        byte = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([byte ^ 1]))


def program(name, text):
    with open(name, "w") as file:
        file.write(text)
    os.chmod(name, 0o755)
    return f"./{name}"


class WithStores(Consortium):
    """The log hosts have small disks, so results of a sixteenth of that go to the store hosts, which are named a-s0 and so on. The user is ada."""

    def __init__(self, sites=None, log_mb=64, stores=(), store_mb=400, **more):
        self.log_mb, self.stores = log_mb, []
        super().__init__(sites, **more)
        self.user("ada", "a-g0")
        for host in stores:
            self.add_store(host, store_mb)

    def found(self, init):
        for host in self.replicas:
            small_disk(self.data(host), self.log_mb[host] if isinstance(self.log_mb, dict) else self.log_mb)
        super().found(init)

    def peer(self, host):
        site, name = host.split("-")
        return f"{site}/{self.role(host)}/{name}"

    def add_store(self, host, mb=None, replica="r0"):
        invitation = self.order(f"{host[0]}-g0", "invite", self.peer(host)).stdout
        if mb:
            small_disk(self.data(host), mb)
        self.gs("join", "--home", self.home(host), "-", input=invitation)
        self.stores.append(host)
        self.start_store(host, replica)

    def start_store(self, host, replica="r0"):
        joins = lambda: sum("has joined" in line and self.peer(host) in line for line in self.log(f"{host[0]}-{replica}").splitlines())
        before = joins()
        self.up(host, env={"GRIDSPAN_REPLICA": replica})
        until(f"{host} joins", lambda: joins() > before, pause=0.05)

    def files(self, host, folder):
        return sorted(glob.glob(f"{self.data(host)}/{folder}/*"))

    def ada(self, *words, site="a", **how):
        return self.work("ada", site, *words, **how)

    def random_result(self, job, mb, *more):
        """Returns its digest."""
        self.ada("run", "--id", job, "--tasks", 4, "--reduce", "concat", "--output", f"{job}.out", *more, "--", "head", "-c", mb * MB // 4, "/dev/urandom", limit=120)
        made = digest(f"{job}.out")
        os.remove(f"{job}.out")
        return made

    def whole(self, site="a"):
        """The replicas that `status` shows with every result."""
        return [it["peer"] for it in self.status("ada", site).get("replicas", []) if it["voting"] and it["has_results"] and not it["lacking_bytes"]]

    def all_whole(self, limit=60):
        time.sleep(1.5)  # replicas report twice a second
        until("every replica has every result", lambda: len(self.whole()) == len(self.replicas), limit)

    def destroy(self, *hosts):
        self.kill(*hosts)
        for host in hosts:
            shutil.rmtree(self.data(host), ignore_errors=True)

    def lose_site(self, site):
        self.destroy(*[host for host in self.hosts() + self.stores if host[0] == site])

    def dismiss(self, host, **how):
        return self.order(f"{host[0]}-g0", "dismiss", self.peer(host), **how)
