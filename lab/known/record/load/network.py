"""Makes the kernels' directories, and starts them.

Vats can be deployed only through a kernel's local admin socket. So `prepare` runs the whole network once on loopback,
deploys and introduces the vats, stops it, and then writes the real addresses.
"""

import itertools
import json
import os
import shutil
import subprocess
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from dataclasses import asdict, dataclass, field
from pathlib import Path
from typing import Any, Literal

TRACER = Path(__file__).resolve().parent.parent / "lib" / "tracer.wasm"
LOOPBACK = "127.0.0.1"
EVERY_ACCOUNT = [[0, (1 << 63) - 1]]
LIMITS = {"teller": 1 << 60, "tight": 900}
Port = Literal["peer", "client", "copies"]
PORTS: tuple[Port, ...] = ("peer", "client", "copies")


@dataclass(frozen=True)
class Copy:
    """One process."""

    kernel: str
    number: int
    host: str
    first_port: int

    @property
    def name(self) -> str:
        return f"{self.kernel}-{self.number}"

    def port(self, which: Port) -> int:
        return self.first_port + PORTS.index(which)


@dataclass
class Plan:
    """All that a client needs. `tokens[kernel][name]` is a token at that kernel, for a name such as `teller@k1`."""

    copies: list[Copy]
    tokens: dict[str, dict[str, str]] = field(default_factory=dict)
    certificate: str = ""

    @property
    def kernels(self) -> list[str]:
        return list(dict.fromkeys(copy.kernel for copy in self.copies))

    def copies_of(self, kernel: str) -> list[Copy]:
        return [copy for copy in self.copies if copy.kernel == kernel]

    def save(self, folder: Path) -> None:
        (folder / "plan.json").write_text(json.dumps(asdict(self), indent=1))

    @staticmethod
    def read(folder: Path) -> "Plan":
        saved = json.loads((folder / "plan.json").read_text())
        return Plan([Copy(**copy) for copy in saved["copies"]], saved["tokens"], saved["certificate"])


# The address at which the first copy reaches a port of the second.
Route = Callable[[Copy, Copy, Port], str]


def direct(_: Copy, to: Copy, port: Port) -> str:
    return f"{to.host}:{to.port(port)}"


def on_loopback(_: Copy, to: Copy, port: Port) -> str:
    return f"{LOOPBACK}:{to.port(port)}"


def place(hosts: list[str], kernels: int, copies: int, first_port: int) -> Plan:
    """With at least as many hosts as copies, a kernel's copies are on different hosts."""
    return Plan(
        [
            Copy(f"k{k}", c + 1, hosts[(k * copies + (k + c) % copies) % len(hosts)], first_port + 3 * (k * copies + c))
            for k in range(kernels)
            for c in range(copies)
        ]
    )


def place_locally(kernels: int, copies: int, first_port: int) -> Plan:
    """Each process has a loopback address of its own."""
    numbers = [(k, c) for k in range(kernels) for c in range(copies)]
    return Plan([Copy(f"k{k}", c + 1, f"127.0.{k + 1}.{c + 1}", first_port + 3 * (k * copies + c)) for k, c in numbers])


@dataclass
class Program:
    """The shipped `vatkeep`."""

    path: Path
    shim: Path | None = None

    def ask(self, directory: Path, *words: str, timeout_s: float = 30) -> Any:
        """Runs a command and returns its JSON. Raises a `SubprocessError` unless it succeeds."""
        command = [str(self.path), "-d", str(directory), "--json", *words]
        done = subprocess.run(command, capture_output=True, text=True, timeout=timeout_s, stdin=subprocess.DEVNULL)
        if done.returncode:
            raise subprocess.SubprocessError(f"{' '.join(words)} at {directory.name}: {done.stdout}{done.stderr}")
        return json.loads(done.stdout)

    def run(self, directory: Path, logs: Path, detach: bool = False) -> subprocess.Popen[bytes]:
        with (logs / f"{directory.name}.log").open("ab") as log:
            command = [str(self.path), "run", str(directory)]
            trouble = {"LD_PRELOAD": str(self.shim), "DISK_TROUBLE": str(logs / f"{directory.name}.trouble")}
            env = os.environ | (trouble if self.shim else {})
            return subprocess.Popen(
                command, stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=detach, env=env
            )

    def leader(self, directories: list[Path], patience_s: float = 30) -> Path:
        """Waits until one of a kernel's copies serves and all are sound, and returns that one."""
        deadline = time.monotonic() + patience_s
        while time.monotonic() < deadline:
            for directory in directories:
                try:
                    if len(directories) > 1:
                        seen = self.ask(directory, "copies", "status", timeout_s=2)
                        sound = sum(c["sound"] and c["voter"] for c in seen["copies"])
                        if seen["role"] != "leader" or sound < len(directories):
                            continue
                    self.ask(directory, "vat", "list", timeout_s=2)
                    return directory
                except subprocess.SubprocessError:
                    pass
            time.sleep(0.05)
        raise TimeoutError(f"{directories[0].name} and its copies are not sound after {patience_s} s")


def directory_of(folder: Path, copy: Copy) -> Path:
    return folder / copy.host / copy.name


def toml(**values: object) -> str:
    return "".join(f"{key} = {json.dumps(value)}\n" for key, value in values.items())


def configure(
    folder: Path, plan: Plan, cards: dict[str, Any], route: Route, anywhere: str, limits: dict[str, int], tls: bool
) -> None:
    """With no `anywhere`, each copy listens and dials on its own address. `limits` may have `memory_bytes` and `links.KEY`."""
    top = {key: value for key, value in limits.items() if key == "memory_bytes"}
    links = {key[6:]: value for key, value in limits.items() if key.startswith("links.")}
    limits = {key: value for key, value in limits.items() if key not in top and "." not in key}
    for copy in plan.copies:
        listen = anywhere or copy.host
        directory, siblings = directory_of(folder, copy), plan.copies_of(copy.kernel)
        scheme = "https" if tls else "http"
        text = toml(version=1, id=cards[copy.kernel]["id"], name=copy.kernel, **top)
        text += "" if anywhere else toml(dial_from=copy.host)
        text += toml(peer_listen=f"{listen}:{copy.port('peer')}", client_listen=f"{listen}:{copy.port('client')}")
        text += toml(client_url=f"{scheme}://{route(copy, copy, 'client')}")
        if tls:
            text += "[client_tls]\n" + toml(certificate="clients.crt", key="clients.key")
        if len(siblings) > 1:
            text += "[copies]\n" + toml(this=copy.number, listen=f"{listen}:{copy.port('copies')}")
            for other in siblings:
                url = f"{scheme}://{route(copy, other, 'client')}"
                text += "[[copies.member]]\n"
                text += toml(number=other.number, address=route(copy, other, "copies"), client_url=url)
        (directory / "kernel.toml").write_text(text + "[limits]\n" + toml(**limits) + "[links]\n" + toml(**links))
        roster = toml(version=1)
        for kernel, card in cards.items():
            addresses = [route(copy, other, "peer") for other in plan.copies_of(kernel)]
            roster += "[[member]]\n" + toml(id=card["id"], name=kernel, keys=card["keys"], addresses=addresses)
        (directory / "roster.toml").write_text(roster)


def deploy(program: Program, homes: dict[str, list[Path]]) -> dict[str, dict[str, str]]:
    """Gives each kernel an escrow, a ledger, a tracer and a second one for floods, and references to all the others'.

    `escrow` is a desk. Each ledger gives each escrow a wide and a tight mandate; `narrow` may debit only account 0.
    """
    tokens: dict[str, dict[str, str]] = {kernel: {} for kernel in homes}
    leaders = {kernel: program.leader(copies) for kernel, copies in homes.items()}

    def ask(kernel: str, *words: str) -> Any:
        for _ in range(5):
            try:
                return program.ask(leaders[kernel], *words)
            except subprocess.SubprocessError:
                leaders[kernel] = program.leader(homes[kernel])
        return program.ask(leaders[kernel], *words)

    def keep(kernel: str, name: str, url: str) -> str:
        tokens[kernel][name] = url.rsplit("/", 1)[1]
        return url

    def call(kernel: str, vat: str, method: str, *args: object) -> str:
        return ask(kernel, "call", vat, method, *map(json.dumps, args), "--key", os.urandom(8).hex())["result"]["$ref"]

    def carry(url: str, giver: str, taker: str) -> str:
        shared = giver != taker and ask(giver, "ref", "share", "--", url)["reference"]
        return ask(taker, "ref", "import", shared)["url"] if shared else url

    def furnish(kernel: str) -> None:
        tracer = [str(TRACER), f'"{kernel}"']
        modules = {"root": ["example:escrow"], "ledger": ["example:ledger"], "tracer": tracer, "noise": tracer}
        for vat, words in modules.items():
            keep(kernel, f"{vat}@{kernel}", ask(kernel, "vat", "deploy", vat, *words)["url"])
        keep(kernel, f"escrow@{kernel}", call(kernel, "root", "desk"))
        keep(kernel, f"reader@{kernel}", call(kernel, "ledger", "reader"))

    def introduce(giver: str, taker: str) -> None:
        for name in (f"tracer@{giver}", f"noise@{giver}") if giver != taker else ():
            keep(taker, name, carry(tokens[giver][name], giver, taker))
        for kind, limit in LIMITS.items():
            mandate = call(giver, "ledger", "mandate", f"{kind}@{taker}", {"debit": EVERY_ACCOUNT, "limit": limit})
            name = f"{kind}@{giver}"
            keep(taker, name, call(taker, "root", "connect", name, {"$ref": carry(mandate, giver, taker)}))
        keep(taker, f"narrow@{giver}", call(taker, "root", "teller", f"teller@{giver}", [[0, 0]]))

    with ThreadPoolExecutor(9) as pool:
        list(pool.map(furnish, homes))
        list(pool.map(lambda pair: introduce(*pair), itertools.product(homes, repeat=2)))
    return tokens


def certify(folder: Path, plan: Plan) -> None:
    """A client port that is not on loopback must use TLS. Clients trust this one certificate."""
    command = (
        "openssl req -x509 -newkey ed25519 -nodes -days 3650 -subj /CN=checker -keyout clients.key -out clients.crt"
    )
    subprocess.run(command.split(), cwd=folder, check=True, capture_output=True)
    plan.certificate = (folder / "clients.crt").read_text()
    for name in ("clients.key", "clients.crt"):
        for copy in plan.copies:
            shutil.copy(folder / name, directory_of(folder, copy))
        (folder / name).unlink()


def create(program: Program, folder: Path, plan: Plan) -> dict[str, Any]:
    cards = {}
    for kernel in plan.kernels:
        first, *others = (directory_of(folder, copy) for copy in plan.copies_of(kernel))
        first.parent.mkdir(parents=True, exist_ok=True)
        cards[kernel] = program.ask(folder, "init", str(first), "--name", kernel)
        for other in others:
            shutil.copytree(first, other, dirs_exist_ok=True)
    return cards


def prepare(program: Program, folder: Path, plan: Plan, limits: dict[str, int], route: Route = direct) -> None:
    folder.mkdir(parents=True)
    cards = create(program, folder, plan)
    configure(folder, plan, cards, on_loopback, LOOPBACK, {}, tls=False)
    (folder / "logs").mkdir()
    running = [program.run(directory_of(folder, copy), folder / "logs") for copy in plan.copies]
    try:
        homes = {k: [directory_of(folder, copy) for copy in plan.copies_of(k)] for k in plan.kernels}
        plan.tokens = deploy(program, homes)
    finally:
        for process in running:
            process.terminate()
        for process in running:
            process.wait()
    remote = any(copy.host != LOOPBACK for copy in plan.copies)
    if remote:
        certify(folder, plan)
        for directory in (directory_of(folder, copy) for copy in plan.copies):
            (directory / "admin.sock").unlink(missing_ok=True)
            shutil.rmtree(directory / "cache", ignore_errors=True)  # It was compiled for this processor.
    configure(folder, plan, cards, route, "0.0.0.0" if remote else LOOPBACK, limits, tls=remote)
    plan.save(folder)


def start(program: Program, prepared: Path, data: Path, logs: Path) -> None:
    """Starts those of one host's kernels that are not running. The first time, it copies them to `data`."""
    data.mkdir(parents=True, exist_ok=True)
    logs.mkdir(parents=True, exist_ok=True)
    for source in sorted(prepared.iterdir()):
        directory, pid_file = data / source.name, logs / f"{source.name}.pid"
        if not directory.exists():
            shutil.copytree(source, directory)
            for path in (directory, *directory.rglob("*")):
                path.chmod(0o700 if path.is_dir() else 0o600)
            os.sync()
        try:
            if bytes(directory) in Path(f"/proc/{pid_file.read_text()}/cmdline").read_bytes():
                continue
        except OSError:
            pass
        pid_file.write_text(str(program.run(directory, logs, detach=True).pid))
        print("started", source.name)
