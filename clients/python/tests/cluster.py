"""Real kernels, started and operated with the `vatkeep` program that $VATKEEP names."""

import json
import os
import shutil
import signal
import subprocess
import time
from collections.abc import Callable
from contextlib import ExitStack
from pathlib import Path
from typing import Any, Literal, TypeVar
from urllib.error import URLError
from urllib.request import urlopen

from vatkeep import Client, Ref

ROOT = Path(__file__).resolve().parents[3]
PROGRAM = os.environ.get("VATKEEP", str(ROOT / "target/release/vatkeep"))
# Only a stuck test waits this long.
PATIENCE_S = 90
T = TypeVar("T")


def eventually(holds: Callable[[], T]) -> T:
    deadline = time.monotonic() + PATIENCE_S
    while not (found := holds()):
        assert time.monotonic() < deadline
        time.sleep(0.02)
    return found


def has_stopped(pid: int) -> bool:
    """One thread takes a SIGSTOP, and the others run on until it has had a core."""
    try:
        return all("State:\tT" in it.read_text() for it in Path(f"/proc/{pid}/task").glob("*/status"))
    except (FileNotFoundError, ProcessLookupError):
        return False


class Cluster(ExitStack):
    """A slot is one process: each kernel's copies in turn."""

    def __init__(self, directory: Path, kernels: int | Literal["banks"], copies: int = 1) -> None:
        super().__init__()
        self.directory = directory
        self.copies = copies
        self.processes: list[subprocess.Popen[str]] = []
        shape = "--banks" if kernels == "banks" else f"--kernels={kernels}"
        self.slots = self.serve("up", directory, shape, "--copies", copies)["kernels"]
        # It would end with its last kernel, and so give up the ports that a restarted one needs.
        self.processes[0].send_signal(signal.SIGSTOP)
        self.callback(self.processes[0].send_signal, signal.SIGCONT)

    def start(self, *arguments: object) -> "subprocess.Popen[str]":
        process = subprocess.Popen([PROGRAM, *map(str, arguments)], stdout=subprocess.PIPE, text=True)
        self.processes.append(self.enter_context(process))
        self.callback(process.terminate)
        return process

    def serve(self, *arguments: object) -> Any:
        """Starts a command that keeps running, and returns the JSON that it prints when it is ready."""
        output = self.start("--json", *arguments).stdout
        assert output is not None
        text = ""
        for line in output:
            text += line
            if line.startswith(("{", "}")) and line.endswith("}\n"):
                return json.loads(text)
        raise AssertionError(f"{arguments} ended before it was ready")

    def operate(self, slot: int, *arguments: object) -> str:
        command = [PROGRAM, "--dir", self.slots[slot]["dir"], *map(str, arguments)]
        return subprocess.check_output(command, text=True, timeout=PATIENCE_S).strip()

    def address(self, slot: int) -> str:
        return str(self.slots[slot]["clients"])

    def slots_of(self, kernel: int) -> range:
        return range(kernel * self.copies, (kernel + 1) * self.copies)

    def addresses(self, kernel: int = 0) -> list[str]:
        return [self.address(slot) for slot in self.slots_of(kernel)]

    def client(self, kernel: int = 0, timeout_s: float = PATIENCE_S) -> Client:
        return self.enter_context(Client(self.addresses(kernel), timeout_s=timeout_s))

    def get(self, slot: int, path: str) -> str:
        try:
            with urlopen(self.address(slot) + path) as response:
                return str(response.read().decode())
        except (URLError, ConnectionError):
            return ""

    def leader(self, kernel: int = 0) -> int:
        return eventually(lambda: [s for s in self.slots_of(kernel) if self.get(s, "/health/ready")])[0]

    def deploy_probe(self, slot: int = 0) -> Ref:
        return Ref(self.operate(slot, "vat", "deploy", "probe", ROOT / "crates/vats/wasm/probe.wasm"))

    def introduce(self, home: int, url: Ref, to: int) -> Ref:
        return Ref(self.operate(to, "ref", "import", self.operate(home, "ref", "share", url.token)))

    def signal(self, slot: int, number: signal.Signals) -> None:
        pid = self.slots[slot]["pid"]
        os.kill(pid, number)
        if number == signal.SIGSTOP:
            eventually(lambda: has_stopped(pid))

    def kill(self, slot: int) -> None:
        self.signal(slot, signal.SIGKILL)
        eventually(lambda: not self.is_running(slot))

    def is_running(self, slot: int) -> bool:
        status = [PROGRAM, "--dir", self.slots[slot]["dir"], "status"]
        return b"not running" not in subprocess.run(status, capture_output=True).stderr

    def restart(self, slot: int, settings: str = "") -> None:
        """Starts a slot that was killed, with `settings` added to its kernel.toml."""
        with Path(self.slots[slot]["dir"], "kernel.toml").open("a") as config:
            config.write(f"\n{settings}\n")
        self.slots[slot]["pid"] = self.start("run", self.slots[slot]["dir"]).pid

    def restore(self, slot: int, backup: Path) -> None:
        """Loses a slot's store, and starts it on a backup."""
        self.kill(slot)
        shutil.rmtree(Path(self.slots[slot]["dir"], "store"))
        self.operate(slot, "restore", backup, "--yes", "--new-incarnation")
        self.restart(slot)

    def serve_tls(self, slot: int) -> tuple[str, Path]:
        """Restarts a slot with TLS on its client port. Gives its address and its certificate."""
        home = Path(self.slots[slot]["dir"])
        request = "openssl req -x509 -newkey ed25519 -nodes -keyout port.key -out port.crt -subj /CN=test"
        subprocess.run([*request.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=home, check=True)
        self.kill(slot)
        self.restart(slot, '[client_tls]\ncertificate = "port.crt"\nkey = "port.key"')
        return self.address(slot).replace("http:", "https:"), home / "port.crt"
