"""Real `vatkeep` processes in namespaces that end with the script, each with its own address, clock and disk faults.

Run from the root of a built checkout. `main(case)` runs `case()`, which returns whether the bug showed, and its finding.
"""

import contextlib
import fcntl
import http.client
import json
import os
import pathlib
import re
import shutil
import signal
import struct
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import uuid
from concurrent.futures import ThreadPoolExecutor

HERE = pathlib.Path(__file__).resolve().parent
ROOT = pathlib.Path(os.environ.get("CHECKOUT", ".")).resolve()
PROGRAM = str(ROOT / "target/release/vatkeep")
CONTROL = "--control" in sys.argv
KERNELS, now, sleep = [], time.monotonic, time.sleep


def sh(*words, text=None):
    return subprocess.run(list(map(str, words)), input=text, check=True, capture_output=True, text=True).stdout.strip()


def wall():
    return int(1000 * time.time())


def until(test, seconds=30, pause=0.1):
    end = now() + seconds
    while not (found := test()) and now() < end:
        sleep(pause)
    return found


def must(test, what, seconds=90):
    if not (found := until(test, seconds)):
        raise RuntimeError("never saw: " + what)
    return found


def each(function, items):
    with ThreadPoolExecutor(8) as pool:
        return list(pool.map(function, items))


class Ref(dict):
    def __init__(self, url):
        url = url["$ref"] if isinstance(url, dict) else url
        super().__init__({"$ref": url.rsplit("/", 1)[-1]})


class Wire:
    """Loses packets."""

    rules, lock = {}, threading.Lock()

    @classmethod
    def set(cls, name, rules):
        with cls.lock:
            cls.rules[name] = rules
            head = ["add table ip t", "add chain ip t c { type filter hook input priority 0; }", "flush chain ip t c"]
            sh("nft", "-f", "-", text="\n".join(head + [f"add rule ip t c {it}" for some in cls.rules.values() for it in some]) + "\n")

    @classmethod
    @contextlib.contextmanager
    def cut(cls, these, those, percent=100, both=True):
        name, (one, two) = object(), ("{ " + ", ".join(it.ip for it in copies) + " }" for copies in (these, those))
        share = "" if percent == 100 else f"numgen random mod 100 < {percent}"
        cls.set(name, [f"ip saddr {a} ip daddr {b} {share} drop" for a, b in [(one, two), (two, one)][: 1 + both]])
        try:
            yield
        finally:
            cls.set(name, [])


class Copy:
    def __init__(self, kernel, number, disk_mb):
        self.name, self.number, self.process = f"{kernel.name}{number}", number, None
        self.home = pathlib.Path(self.name).absolute()
        self.dir, self.ip, self.port = self.home / "kernel", f"127.0.{kernel.net}.{number}", 23000 + 20 * kernel.net + 3 * (number - 1)
        self.log, self.clock, self.trouble, self.image = (self.home.with_suffix(it) for it in (".log", ".clock", ".trouble", ".img"))
        self.home.mkdir()
        self.clock.write_bytes(bytes(8))
        if disk_mb:
            sh("truncate", "-s", f"{disk_mb}M", self.image)
            sh("mkfs.ext4", "-q", "-m0", "-b4096", "-E", "lazy_journal_init=1", self.image)
            sh("mount", "-o", "loop", self.image, self.home)

    runs = property(lambda self: self.process is not None and self.process.poll() is None)

    def http(self, verb, path, body=None, seconds=1):
        link = http.client.HTTPConnection(self.ip, self.port + 1, timeout=seconds)
        try:
            link.request(verb, path, body)
            answer = link.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            link.close()

    def configure(self, top="", tables=""):
        path = self.dir / "kernel.toml"
        text = re.sub(r"(?m)^(dial_from|memory_bytes|vat_cores) .*\n", "", path.read_text())
        path.write_text(f'dial_from = "{self.ip}"\nmemory_bytes = 268435456\n{top}\n{text}\n{tables}\n')

    def start(self):
        env = {"LD_PRELOAD": os.path.abspath("shim.so"), "CLOCK_SHIFT": str(self.clock), "DISK_TROUBLE": str(self.trouble)}
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen([PROGRAM, "run", self.dir], stdout=log, stderr=log, env=os.environ | env)

    def kill(self, how=signal.SIGKILL):
        if self.runs:
            self.process.send_signal(how)
            self.process.wait(60)

    def wipe(self):
        self.kill()
        for store in self.dir.glob("store*"):
            shutil.rmtree(store)

    def set_clock(self, wrong_ms):
        with self.clock.open("r+b") as file:
            file.write(struct.pack("q", wrong_ms))

    def fill_disk(self):
        with contextlib.suppress(OSError), (self.home / "filler").open("ab", buffering=0) as file:
            for size in 1 << 26, 1 << 22, 1 << 18, 1 << 12:
                with contextlib.suppress(OSError):
                    for _ in range(64):
                        os.posix_fallocate(file.fileno(), os.fstat(file.fileno()).st_size, size)

    def free_disk(self):
        (self.home / "filler").unlink(missing_ok=True)
        sh("sync", self.home)

    def lose_power(self):
        """Whatever was not synced is lost."""
        self.kill()
        place = os.open(self.home, os.O_RDONLY)
        fcntl.ioctl(place, 0x8004587D, struct.pack("I", 2))  # EXT4_IOC_SHUTDOWN, with no flush of the journal
        os.close(place)
        must(lambda: subprocess.run(["umount", self.home], capture_output=True, check=False).returncode == 0, "an unmounted disk")
        sh("mount", "-o", "loop", self.image, self.home)

    def cli(self, *words, stdin="", check=True):
        done = subprocess.run([PROGRAM, "-d", self.dir, *map(str, words)], input=stdin, capture_output=True, text=True, timeout=180, check=False)
        if check and done.returncode:
            raise RuntimeError(f"{self.name} {words[:3]}: {done.stdout}{done.stderr}")
        return done.stdout.strip() if check else (done.returncode, " ".join((done.stdout + done.stderr).split()))


class Kernel:
    def __init__(self, name, copies=1, disk_mb=0, top="", limits=""):
        KERNELS.append(self)
        self.name, self.net, self.top, self.limits, self.latest = name, len(KERNELS), top, limits, 0
        self.copies = [Copy(self, number + 1, disk_mb) for number in range(copies)]

    def found(self):
        first = self.copies[0]
        sh(PROGRAM, "init", first.dir, "--name", self.name, "--address", f"{first.ip}:{first.port}")
        first.configure(self.top, f"[limits]\n{self.limits}")
        first.start()
        self.leader()
        for before, count in [(1, 3), (3, 4)][: {1: 0, 3: 1, 4: 2}[len(self.copies)]]:
            for copy in self.copies[:before]:
                copy.cli("copies", "set", *(f"{it.number}={it.ip}:{it.port}" for it in self.copies[:count]))
            for copy in self.copies[before:count]:
                first.cli("copies", "prepare", copy.number, copy.dir)
                copy.configure(self.top)
                copy.start()
            self.whole(count)
        return self

    def serving(self):
        return next((it for it in self.copies if it.runs and it.http("GET", "/health/ready")[0] == 200), None)

    def leader(self, seconds=60):
        if not (found := until(self.serving, seconds)):
            raise RuntimeError(f"{self.name} does not serve: {[it.cli('check', check=False) for it in self.copies]}")
        return found

    def whole(self, count=None):
        def probe():
            code, text = self.leader().cli("copies", "status", "--json", check=False)
            return code == 0 and sum(it["sound"] and it["voter"] for it in json.loads(text)["copies"]) == (count or len(self.copies))

        self.leader() if len(self.copies) == 1 else must(probe, f"sound copies of {self.name}")

    def cli(self, *words, tries=10, **more):
        for left in reversed(range(tries)):
            try:
                return self.leader().cli(*words, **more)
            except RuntimeError as error:
                if not left or "does not serve" in str(error):
                    raise
                sleep(0.3)

    def ask(self, target, method, *args, key=None, seconds=150, tries=None, may_pend=False):
        """Repeats under one key, at any copy, until the answer is final. Returns the body, or `{}` if none came."""
        path, end = f"/v1/refs/{target['$ref']}/{method}?wait={0 if may_pend else 2}&key={key or uuid.uuid4().hex}", now() + seconds
        while (began := now()) < end:
            place = self.latest
            status, text = self.copies[place].http("POST", path, json.dumps(args), 3.5)
            body = json.loads(text) if status else {}
            if status and "pending" not in body and not body.get("error", {}).get("retry") or may_pend and status == 202:
                return body
            if tries is not None and status and len(tries) < 200:
                tries.append([began, now(), body.get("error", {}).get("code", "pending"), body.get("error", {}).get("effect")])
            if status not in (202, 429):
                self.latest = (place + 1) % len(self.copies)
            sleep({202: 0, 307: 0.02, 429: 0.2}.get(status, 0.1))
        return {}

    def call(self, target, method, *args):
        if "result" not in (body := self.ask(target, method, *args, seconds=90)):
            raise RuntimeError(f"{self.name}.{method}{args}: {body}")
        return body["result"]

    def rows(self, target, method, *first):
        out, after = [], None
        while True:
            page = self.call(target, method, *first, after, 500)
            out += page["rows"]
            if page["next"] in (None, after) or page.get("more") is False:
                return out
            after = page["next"]

    def deploy(self, name, module, *args):
        setattr(self, name, root := Ref(self.cli("vat", "deploy", name, module, *map(json.dumps, args))))
        return root

    def give(self, ref, to):
        return Ref(ref) if to is self else Ref(to.cli("ref", "import", "-", stdin=self.cli("ref", "share", "-", stdin=Ref(ref)["$ref"])))

    def backup(self, **more):
        path = pathlib.Path(f"{self.name}-{uuid.uuid4().hex[:6]}.backup").absolute()
        self.cli("backup", path, **more)
        return path

    def kill(self):
        for copy in self.copies:
            copy.runs and copy.process.kill()
        [copy.process.wait() for copy in self.copies]

    def start(self):
        [copy.start() for copy in self.copies if not copy.runs]

    def set_clock(self, wrong_ms):
        [copy.set_clock(wrong_ms) for copy in self.copies]

    def restore(self, backup):
        """As in docs/reference/operations.md, "After a lost disk", for an older backup."""
        self.kill()
        [copy.wipe() for copy in self.copies]
        self.copies[0].cli("restore", backup, "--new-incarnation", "--yes")
        self.start()


class Scheme:
    """A directory, hubs and banks, each on a kernel of its own, set up as docs/reference/payments.md says."""

    def __init__(self, banks=("north", "south"), hubs=("centre",), limit=10**12, **how):
        self.kernels = each(Kernel.found, [Kernel(name, **how) for name in ("registry", *hubs, *banks)])
        self.registry, self.hubs, self.banks = self.kernels[0], self.kernels[1 : 1 + len(hubs)], self.kernels[1 + len(hubs) :]
        cards = {it: it.cli("member", "card") for it in self.kernels}
        each(lambda taker: [taker.cli("member", "add", "-", "--yes", stdin=card) for it, card in cards.items() if it is not taker], self.kernels)
        self.parties = self.hubs + self.banks

        def furnish(kernel):
            if kernel is self.registry:
                return kernel.deploy("directory", "example:directory")
            party, companion = ("escrow", "hub") if kernel in self.hubs else ("ledger", "bank")
            kernel.party = kernel.deploy(party, f"example:{party}", *["EUR"] * (party == "ledger"))
            kernel.address = kernel.call(kernel.deploy(companion, f"example:{companion}", kernel.party), "address")

        each(furnish, self.kernels)
        directory = self.registry.call(self.registry.directory, "address")
        each(lambda it: it.call(it.party, "enrol", directory), self.parties)
        for hub in self.hubs:
            hub.tellers = {}
            for bank in self.banks:
                mandate = bank.call(bank.ledger, "mandate", hub.name, {"debit": [[0, 10**6]], "limit": limit})
                hub.tellers[bank.name] = Ref(hub.call(hub.escrow, "connect", bank.name, bank.give(mandate, hub)))
                hub.call(hub.hub, "admit", bank.name, bank.address)
        each(lambda it: it.call(it.bank, "join", self.hubs[0].address), self.banks)

    def unrecovered(self):
        roots = [(it, it.party) for it in self.parties] + [(self.registry, self.registry.directory)]
        found = {it.name: it.ask(root, "recovery", seconds=5).get("result") for it, root in roots}
        return {name: it for name, it in found.items() if not it or not it["open"] or it["waits_for"]}


def data(body):
    found = body.get("error", {}).get("data")
    return found if isinstance(found, dict) else {}


def main(case, seconds=900):
    if place := os.environ.get("CASE_INSIDE"):
        os.chdir(place)
        try:
            sh("ip", "link", "set", "lo", "up")
            sh("cc", "-O2", "-shared", "-fPIC", "-o", "shim.so", HERE / "troubles.c", "-ldl")
            shown, finding = case()
            code, finding = int(bool(shown)), ("BUG: " if shown else "ok: ") + finding
        except Exception as error:  # noqa: BLE001
            traceback.print_exc()
            code, finding = 2, f"could not run: {error!r} {getattr(error, 'stderr', '')}"[:1500]
        pathlib.Path("code").write_text(str(code))
        print(finding, flush=True)
        os._exit(0)
    place, code = tempfile.mkdtemp(prefix="case"), 2
    words = ["unshare", *(["-r"] if os.geteuid() else []), "-n", "-m", "-p", "--mount-proc", "--kill-child"]
    words += [sys.executable, "-B", "-u", os.path.abspath(sys.argv[0]), *sys.argv[1:]]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    child = subprocess.Popen(words, env=os.environ | {"CASE_INSIDE": place, "CHECKOUT": str(ROOT)})
    try:
        child.wait(seconds)
        code = int(pathlib.Path(place, "code").read_text())
    except (OSError, subprocess.TimeoutExpired) as error:
        print(f"could not run: {error!r}")
    finally:
        child.kill()
        child.wait()
        if logs := os.environ.get("LOGS"):
            os.makedirs(logs, exist_ok=True)
            [shutil.copy(it, logs) for it in pathlib.Path(place).glob("*.log")]
        sleep(0.3)
        shutil.rmtree(place, ignore_errors=True)
    sys.exit(code)
