"""Kernels with one copy or three, the Python client, and the manual's back office. Run from a built checkout's root.

`main(story)` runs `story()` in a network and process namespace of its own. The story returns (whether the bug showed, the finding).
"""
import http.client, json, os, pathlib, random, re, shutil, signal, sqlite3, subprocess, sys, tempfile, threading, time, traceback, uuid

ROOT = pathlib.Path(os.environ.get("CHECKOUT", ".")).resolve()
PROGRAM, LIBRARY = str(ROOT / "target/release/vatkeep"), str(ROOT / "clients/python/src")
ARBITER = str(ROOT / "crates/vats/wasm/arbiter.wasm")
sys.path.insert(0, LIBRARY)
from vatkeep import PENDING, Client, Error, OutcomeUnknown, Ref, Refused, Rejected

CONTROL = "--control" in sys.argv
TERMS = {"debit": [[0, 10**6]], "limit": 10**12}
KERNELS, now = [], time.monotonic


def sh(*words):
    return subprocess.run(list(map(str, words)), check=True, capture_output=True, text=True).stdout


def until(test, seconds=30):
    end = now() + seconds
    while not (found := test()) and now() < end:
        time.sleep(0.05)
    return found


def must(test, what, seconds=60):
    if not (found := until(test, seconds)):
        raise RuntimeError("never saw: " + what)
    return found


def aside(function, *args, **more):
    """Runs it on a thread. The returned function waits for its result or its error."""
    box = []

    def run():
        try:
            box.append(function(*args, **more))
        except Exception as error:
            box.append(error)
            isinstance(error, Error) or traceback.print_exc()

    thread = threading.Thread(target=run, daemon=True)
    thread.start()
    return lambda seconds=60: (thread.join(seconds), box[0] if box else PENDING)[1]


class Copy:
    def __init__(self, kernel, number):
        self.number, self.dir, self.process = number, pathlib.Path(f"{kernel.name}{number}").absolute(), None
        self.ip, self.port = f"127.0.{kernel.net}.{number}", 23000 + 20 * kernel.net + 3 * (number - 1)
        self.url, self.log = f"http://{self.ip}:{self.port + 1}", self.dir.with_suffix(".log")

    runs = property(lambda self: self.process is not None and self.process.poll() is None)

    def get(self, path):
        connection = http.client.HTTPConnection(self.ip, self.port + 1, timeout=0.5)
        try:
            connection.request("GET", path)
            answer = connection.getresponse()
            return answer.status, answer.read().decode()
        except (OSError, http.client.HTTPException):
            return 0, ""
        finally:
            connection.close()

    def configure(self, tables=""):
        path = self.dir / "kernel.toml"
        text = re.sub(r"(?m)^(dial_from|memory_bytes) .*\n", "", path.read_text())
        path.write_text(f'dial_from = "{self.ip}"\nmemory_bytes = 268435456\n{text}\n{tables}\n')

    def start(self):
        with open(self.log, "ab") as log:
            self.process = subprocess.Popen([PROGRAM, "run", self.dir], stdout=log, stderr=log)

    def stop(self, how=signal.SIGTERM):
        if self.runs:
            self.process.send_signal(how)
            self.process.wait(60)

    def kill(self):
        self.stop(signal.SIGKILL)

    def wipe(self):
        self.kill()
        for store in self.dir.glob("store*"):
            shutil.rmtree(store)

    def cli(self, *words, stdin="", check=True):
        done = subprocess.run([PROGRAM, "-d", self.dir, *map(str, words)], input=stdin, capture_output=True, text=True, timeout=120)
        if check and done.returncode:
            raise RuntimeError(f"{self.dir.name} {words[:3]}: {done.stdout}{done.stderr}")
        return done.stdout.strip() if check else (done.returncode, " ".join((done.stdout + done.stderr).split()))


class Kernel:
    def __init__(self, name, copies=1, limits=""):
        KERNELS.append(self)
        self.name, self.net = name, len(KERNELS)
        self.copies = first, *others = [Copy(self, number + 1) for number in range(copies)]
        sh(PROGRAM, "init", first.dir, "--name", name, "--address", f"{first.ip}:{first.port}")
        first.configure(f"[limits]\n{limits}")
        first.start()
        self.leader()
        if others:
            first.cli("copies", "set", *(f"{it.number}={it.ip}:{it.port}" for it in self.copies))
        for copy in others:
            first.cli("copies", "prepare", copy.number, copy.dir)
            copy.configure()
            copy.start()
        self.whole()
        self.urls = [copy.url for copy in self.copies]
        self.client = Client(self.urls)
        self.call, self.read = self.client.call, self.client.read

    def serving(self):
        return next((it for it in self.copies if it.runs and it.get("/health/ready")[0] == 200), None)

    def leader(self, seconds=60):
        if not (found := until(self.serving, seconds)):
            raise RuntimeError(f"{self.name} does not serve: {[it.cli('check', check=False) for it in self.copies]}")
        return found

    def whole(self):
        def probe():
            code, text = self.leader().cli("copies", "status", "--json", check=False)
            return code == 0 and sum(it["sound"] and it["voter"] and (it["behind"] or 0) < 200 for it in json.loads(text)["copies"]) == 3

        len(self.copies) == 1 or must(probe, f"three sound copies of {self.name}")

    def cli(self, *words, **more):
        for left in range(20, -1, -1):
            try:
                return self.leader().cli(*words, **more)
            except RuntimeError as error:
                if not left or "does not serve" in str(error):
                    raise
                time.sleep(0.3)

    def deploy(self, name, module, *args):
        return Ref(self.cli("vat", "deploy", name, module, *(json.dumps({"$ref": it.token} if isinstance(it, Ref) else it) for it in args)))

    def give(self, ref, to):
        return ref if to is self else Ref(to.cli("ref", "import", "-", stdin=self.cli("ref", "share", "-", stdin=ref.token)))

    def rows(self, target, method, *more):
        out, after = [], None
        while True:
            page = self.read(target, method, after, 1000, *more)
            out += page["rows"]
            if page["next"] in (None, after) or page.get("more") is False:
                return out
            after = page["next"]

    def backup(self):
        path = pathlib.Path(f"{self.name}-{uuid.uuid4().hex[:6]}.backup").absolute()
        self.cli("backup", path)
        return path

    def kill(self):
        for copy in self.copies:
            copy.runs and copy.process.kill()
        [copy.process.wait() for copy in self.copies]

    def start(self):
        [copy.start() for copy in self.copies if not copy.runs]

    def restore(self, backup, at=0, is_new=True):
        """As in docs/reference/operations.md, "After a lost disk", for an older backup."""
        self.kill()
        [copy.wipe() for copy in self.copies]
        self.copies[at].cli("restore", backup)
        is_new and self.copies[at].cli("incarnation", "new", "--yes")
        self.start()


def network(*names, copies=1, limits=""):
    kernels = [Kernel(name, copies, limits) for name in names]
    for giver in kernels:
        card = giver.cli("member", "card")
        [taker.cli("member", "add", "-", "--yes", stdin=card) for taker in kernels if taker is not giver]
    return kernels


def sample(name):
    """Writes out a program of docs/reference/back-office.md, and returns the command that runs it."""
    if not os.path.exists(name):
        text = re.search(rf"<!-- file: {name} -->\n```python\n(.*?)```", (ROOT / "docs/reference/back-office.md").read_text(), re.S)[1]
        pathlib.Path(name).write_text(text)
    os.environ["PYTHONPATH"] = LIBRARY
    return [sys.executable, "-B", name]


class Feed:
    """The manual's feed.py, running on the reader of an escrow or a ledger."""

    def __init__(self, kernel, root, name, listing):
        self.kernel, self.root, self.path, self.listing = kernel, root, f"{name}.db", listing
        self.reader, self.process, self.failures = kernel.call(root, "reader"), None, []
        kernel.client.pin(self.reader)
        self.restart()

    def url(self, copy=None):
        return f"{(copy or self.kernel.leader()).url}/v1/refs/{self.reader.token}"

    def restart(self):
        if self.process and self.process.poll() is not None:
            self.failures.append(open(f"{self.path}.log").read()[-400:])
        self.process and (self.process.kill(), self.process.wait())
        words = [*sample("feed.py"), self.path, self.url(random.choice(self.kernel.copies))]
        self.process = subprocess.Popen(words, stderr=open(f"{self.path}.log", "a"))

    def query(self, text):
        db = sqlite3.connect(self.path, timeout=30)
        try:
            return db.execute(text).fetchall()
        except sqlite3.OperationalError:
            return []
        finally:
            db.close()

    def stored(self, table="rows"):
        return [json.loads(row) for row, in self.query(f"SELECT row FROM {table} ORDER BY number")]

    def cursor(self):
        return (self.query("SELECT cursor FROM place") or [[None]])[0][0]

    def catch_up(self):
        def is_current():
            self.process.poll() is None or self.restart()
            try:
                return (cursor := self.cursor()) and not self.kernel.read(self.root, self.listing, cursor, 1)["rows"]
            except Rejected:
                return False

        must(is_current, f"{self.path} up to date")


def leg(teller, account, amount):
    return {"ledger": teller, "account": account, "amount": amount}


def attempt(function, *args, **more):
    try:
        return function(*args, **more)
    except Error as error:
        return error


def main(story, seconds=900):
    if place := os.environ.get("TRIO_INSIDE"):
        os.chdir(place)
        try:
            sh("ip", "link", "set", "lo", "up")
            is_bug, finding = story()
            code, finding = int(is_bug), ("BUG: " if is_bug else "right: ") + finding
        except Exception as error:
            traceback.print_exc()
            code, finding = 2, f"could not run: {error!r}"[:1500]
        pathlib.Path("code").write_text(str(code))
        print(finding, flush=True)
        os._exit(code)
    place, code = tempfile.mkdtemp(prefix="trio"), 2
    words = ["unshare", *(["-r"] if os.geteuid() else []), "-n", "-m", "-p", "--mount-proc", "--kill-child"]
    words += [sys.executable, "-B", "-u", str(pathlib.Path(sys.argv[0]).resolve()), *sys.argv[1:]]
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(2))
    child = subprocess.Popen(words, env=os.environ | {"TRIO_INSIDE": place, "CHECKOUT": str(ROOT)})
    try:
        child.wait(seconds)
        code = int(pathlib.Path(place, "code").read_text())
    except (OSError, subprocess.TimeoutExpired) as error:
        print(f"could not run: {error!r}")
    finally:
        child.kill()
        child.wait()
        if code and os.environ.get("KEEP"):
            print("kept", place, file=sys.stderr)
        else:
            shutil.rmtree(place, ignore_errors=True)
    sys.exit(code)
