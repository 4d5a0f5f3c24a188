"""Controls faults.c: wall clocks that jump, syncs that fail, and power cuts that lose all that was not synced."""
import os, shutil, struct, subprocess as sp, tempfile
from pathlib import Path

class Faults:
    def __init__(s, sites="abcde", power=False):
        s.root = Path(tempfile.mkdtemp(prefix="faults.", dir=os.environ.get("WORK_PARENT", "/var/tmp"))); s.root.chmod(0o755)
        sp.run(["cc", "-O2", "-shared", "-fPIC", Path(__file__).with_name("faults.c"), "-o", s.root / "faults.so"], check=True)
        s.hosts = ["user"] + [f"{site}-{host}" for site in sites for host in ("gateway0", "gateway1", "replica0", "host0", "host1")]
        for host in s.hosts:
            (s.root / host).write_bytes(bytes(24))
            if power: (s.root / f"{host}.synced").mkdir()
        s.env = dict(LD_PRELOAD=str(s.root / "faults.so"), FAULTS=str(s.root))
    def __enter__(s): return s
    def __exit__(s, *_): shutil.rmtree(s.root, ignore_errors=True)
    def set(s, host, place, value):
        with open(s.root / host, "r+b") as f: f.seek(8 * place); f.write(struct.pack("q", value))
    def clock(s, host, seconds): s.set(host, 0, seconds)
    def fail_syncs(s, host, percent): s.set(host, 1, percent)
    def failed_syncs(s, host): return struct.unpack("3q", (s.root / host).read_bytes())[2]
    def identify(s, path):
        number, born = sp.run(["stat", "-c", "%i %.9W", path], capture_output=True, text=True, check=True).stdout.split(); seconds, nanos = born.split(".")
        return f"{number}.{seconds}.{int(nanos)}"
    def synced_names(s, host, id):
        try: return [line.split(" ", 2) for line in (s.root / f"{host}.synced" / id).read_text().splitlines()]
        except FileNotFoundError: return []
    def cut_power(s, host, folder, rng):
        """The host's daemons must be dead. A name that was not synced is gone or stays, by chance; bytes that were not synced are gone or zeros.
        Everything that is left counts as synced afterwards. Returns how many files or names lost something."""
        store, lost = s.root / f"{host}.synced", 0
        ids = {}
        for line in sp.run(["find", folder, "(", "-type", "f", "-o", "-type", "d", ")", "-exec", "stat", "-c", "%i %.9W %n", "{}", "+"], capture_output=True, text=True).stdout.splitlines():
            number, born, path = line.split(" ", 2); seconds, nanos = born.split("."); ids[Path(path)] = f"{number}.{seconds}.{int(nanos)}"
        read = lambda id: (store / id).read_bytes() if (store / id).exists() else None
        def walk(here):
            nonlocal lost
            names = {name: (kind, id) for kind, id, name in s.synced_names(host, ids[here])}; names_are_lost = rng.random() < .6
            for path in list(here.iterdir()):
                if path not in ids: continue
                if names_are_lost and names.get(path.name, (0, 0))[1] != ids[path]: shutil.rmtree(path) if path.is_dir() else path.unlink(); lost += 1
                elif path.is_dir(): walk(path)
                elif (old := read(ids[path]) or b"") != (now := path.read_bytes()):
                    lost += 1; path.write_bytes(old + bytes(max(0, len(now) - len(old)) * rng.choice([0, 1])))
            for name, (kind, id) in names.items():
                if names_are_lost and kind == "f" and not (here / name).exists(): (here / name).write_bytes(read(id) or b"")
        walk(Path(folder)); s.settle(host, folder); return lost
    def settle(s, host, folder):
        """All that is in the folder now has reached the disk."""
        store = s.root / f"{host}.synced"; found = {}
        for line in sp.run(["find", folder, "(", "-type", "f", "-o", "-type", "d", ")", "-exec", "stat", "-c", "%i %.9W %n", "{}", "+"], capture_output=True, text=True).stdout.splitlines():
            number, born, path = line.split(" ", 2); seconds, nanos = born.split("."); found[Path(path)] = f"{number}.{seconds}.{int(nanos)}"
        for old in store.iterdir(): old.unlink()
        for path, id in found.items():
            if path.is_dir(): (store / id).write_text("".join(f"{'d' if c.is_dir() else 'f'} {found[c]} {c.name}\n" for c in path.iterdir() if c in found))
            else: shutil.copyfile(path, store / id)
