"""Faults, two at a time and at different kernels."""

import contextlib
import itertools
import json
import os
import pathlib
import random
import shutil
import signal
import threading
import traceback
import uuid
from collections.abc import Callable
from typing import Any

from net import PROGRAM, Copy, Kernel, Scheme, Wire, each, now, sh, sleep, until, wall
from record import ARGS, EVENTS, FAMILIES, STOP, ask, note
from upgrade import upgrade

KINDS = {
    "plain": [
        "kill",
        "kill_all",
        "stop",
        "pause",
        "cut",
        "cut_pair",
        "cut_one_way",
        "lose_packets",
        "slow",
        "failing",
    ]
    + ["wipe"] * (ARGS.copies > 1),
    "long": ["long_outage", "long_cut", "timeout_in_outage", "timeout_in_outage"],
    "disks": ["full", "full", "power_cut", "power_cut"],
    "clocks": ["clock"] * 3,
    "members": ["suspend", "rotate"],
    "moves": [
        "same_backup",
        # A pair cannot swap one number for another.
        *{1: ["move"], 2: ["hand_over"]}.get(ARGS.copies, ["hand_over", "replace_copy", "replace_copy"]),
    ],
    "creeping": ["creep"] * 3,
    "calls": ["cancel_calls"] * 3,
    "restores": ["restore"] * 3,
    "joint": ["joint"] * 3,
    "upgrade": [],
    "rollbacks": [],
    "none": [],
}
CHOSEN = [kind for family in FAMILIES for kind in KINDS[family]]
# These are drawn first, and the load lasts until none is left.
UNTRIED = list(CHOSEN)


class Nemesis:
    def __init__(self, net: Scheme, number: int) -> None:
        self.net, self.dice = net, random.Random(ARGS.seed * 77 + number)

    def linger(self, least: float = 0.3, most: float = 3) -> None:
        sleep(self.dice.uniform(least, most))

    def others(self, copies: list[Copy]) -> list[Copy]:
        return [it for kernel in self.net.kernels for it in kernel.copies if it not in copies]

    def run(self) -> None:
        while CHOSEN and not STOP.wait(self.dice.uniform(0.5, 2)):
            kind, kernels = (
                self.dice.choice(UNTRIED[:] or CHOSEN),
                [self.dice.choice(self.net.kernels + self.net.parties)],
            )
            if kind == "joint":
                kernels = self.dice.choice(
                    [[self.dice.choice(self.net.hubs), self.dice.choice(self.net.banks)]] * 2
                    + [self.dice.sample(self.net.parties, self.dice.choice([2, 3]))]
                )
            elif kind == "restore" and not any(it["e"] == "loss" for it in EVENTS):
                # So that even a short run has recovered lines to judge.
                kernels = [self.dice.choice(self.net.banks)]
            elif kind == "timeout_in_outage":
                kernels = [self.dice.choice(self.net.hubs), self.dice.choice(self.net.banks)]
            elif kind == "suspend":
                kernels = [self.dice.choice(self.net.parties), self.net.registry]
            locks = [it.lock for it in kernels] + [self.net.losing] * (
                kind in ("restore", "joint", "same_backup")
            )
            taken = list(itertools.takewhile(lambda it: it.acquire(blocking=False), locks))
            try:
                if len(taken) == len(locks):
                    self.event = note("fault", kind=kind, kernels=[it.name for it in kernels])
                    with contextlib.suppress(ValueError):
                        UNTRIED.remove(kind)
                    getattr(self, kind)(*kernels)
                    self.event["t1"] = now()
                    for it in kernels:
                        it.whole()
            except Exception as error:
                self.event.update(t1=now(), complaint=repr(error)[:3000])
                traceback.print_exc()
                STOP.set()
            finally:
                for it in taken:
                    it.release()

    def kill(self, kernel: Kernel, how: int = signal.SIGKILL) -> None:
        kernel.leader().kill(how)
        self.linger()
        kernel.start()

    def stop(self, kernel: Kernel) -> None:
        self.kill(kernel, signal.SIGTERM)

    def kill_all(self, kernel: Kernel) -> None:
        kernel.kill()
        self.linger()
        kernel.start()

    def long_outage(self, kernel: Kernel) -> None:
        kernel.kill()
        self.linger(22, 27)
        kernel.start()

    def long_cut(self, kernel: Kernel) -> None:
        """It outlasts the 60 s after which a kernel gives up on a peer."""
        with Wire.cut(
            kernel.copies, self.dice.choice([it for it in self.net.parties if it is not kernel]).copies
        ):
            self.linger(64, 75)

    def timeout_in_outage(self, hub: Kernel, bank: Kernel) -> None:
        """The payee's ledger cannot answer until long after the timeout, so nothing may commit."""
        payer = next(it for it in self.net.banks if it is not bank)
        legs, key = [[payer.name, 99, -1], [bank.name, 1, 1]], uuid.uuid4().hex
        terms = {
            "id": f"late-{key}",
            "timeout_ms": 4000,
            "legs": [{"ledger": hub.tellers[n], "account": a, "amount": by} for n, a, by in legs],
        }
        with Wire.cut(hub.copies, bank.copies):
            is_saved = "pending" in hub.ask(hub.desk, "settle", terms, key=key, may_pend=True, seconds=3)
            hub.kill()
            sleep(6)
        hub.start()
        ask(
            hub,
            "desk",
            "settle",
            terms,
            key=key,
            legs=legs,
            **({"barred": "late"} if is_saved else {}),
            early=True,
        )

    def pause(self, kernel: Kernel) -> None:
        process = kernel.leader().process
        process.send_signal(signal.SIGSTOP)
        self.linger()
        process.send_signal(signal.SIGCONT)

    def cut(self, kernel: Kernel, **how: Any) -> None:
        copies = self.dice.choice([kernel.copies, [kernel.leader()]])
        with Wire.cut(copies, self.others(copies), **how):
            self.linger(0.5, 5)

    def cut_one_way(self, kernel: Kernel) -> None:
        self.cut(kernel, both=False)

    def lose_packets(self, kernel: Kernel) -> None:
        self.cut(kernel, percent=self.dice.choice([3, 10, 30]))

    def cut_pair(self, kernel: Kernel) -> None:
        with Wire.cut(
            kernel.copies, self.dice.choice([it for it in self.net.kernels if it is not kernel]).copies
        ):
            self.linger(1, 9)

    def slow(self, kernel: Kernel, trouble: str | None = None) -> None:
        copies = self.dice.choice([kernel.copies, [kernel.leader()]])
        for it in copies:
            it.trouble.write_text(trouble or f"slow {self.dice.choice([20, 200])}")
        self.linger(1, 4)
        for it in copies:
            it.trouble.unlink()

    def creep(self, kernel: Kernel) -> None:
        """Syncs slow down by degrees, so waits grow as they do behind a queue."""
        for ms in range(10, 300, 10):
            for it in kernel.copies:
                it.trouble.write_text(f"slow {ms}")
            sleep(0.3)
        for it in kernel.copies:
            it.trouble.unlink()

    def failing(self, kernel: Kernel) -> None:
        self.slow(kernel, "failing 0")

    def wipe(self, kernel: Kernel) -> None:
        self.dice.choice(kernel.copies).wipe()
        kernel.start()

    def full(self, kernel: Kernel) -> None:
        copies = self.dice.choice([kernel.copies, kernel.copies, [kernel.leader()]])
        each(Copy.fill_disk, copies)
        self.linger(3, 9)
        each(Copy.free_disk, copies)

    def power_cut(self, kernel: Kernel) -> None:
        kernel.kill()
        each(Copy.lose_power, kernel.copies)
        kernel.start()

    def clock(self, kernel: Kernel) -> None:
        for copy in kernel.copies:
            copy.set_clock(ms := self.dice.choice([-1, 1]) * self.dice.choice([200, 5000, 70_000, 3_600_000]))
            self.event.setdefault("ms", []).append(ms)
        self.linger()
        if self.dice.random() < 0.4:
            self.kill(kernel)
        kernel.set_clock(0)

    def suspend(self, kernel: Kernel, registry: Kernel) -> None:
        decide(registry, "suspend", kernel.name)
        self.linger(1, 4)
        decide(registry, "reinstate", kernel.name)

    def rotate(self, kernel: Kernel) -> None:
        copy = self.dice.choice(kernel.copies)
        self.event["said"] = copy.cli("key", "rotate", "--yes", check=False)
        copy.cli("key", "saved", copy.cli("governor", "show", copy.dir / "key.pem").strip(), check=False)

    def cancel_calls(self, kernel: Kernel) -> None:
        """An operator cancels some suspended calls, which a cut has kept open."""
        with Wire.cut(kernel.copies, self.others(kernel.copies)):
            self.linger(0.1, 1)
            rows = json.loads(kernel.cli("vat", "calls", "--json"))["rows"]
            calls = [(it["id"], it["vat"], it["label"]) for it in rows]
            self.event["calls"] = self.dice.sample(calls, min(len(calls), 8))
            for id, _, _ in self.event["calls"]:
                kernel.cli("vat", "cancel", id, "--yes", check=False)

    def hand_over(self, kernel: Kernel) -> None:
        kernel.cli("copies", "hand-over", check=False)

    def replace_copy(self, kernel: Kernel) -> None:
        """Under a new number. The leader may be stopped while it fills the new copy."""
        (old := self.dice.choice(kernel.copies)).kill(signal.SIGTERM)
        shutil.rmtree(old.dir)
        old.number, rest = (
            max(it.number for it in kernel.copies) + 1,
            [it for it in kernel.copies if it is not old],
        )
        for copy in rest:
            copy.cli("copies", "set", *(it.number for it in rest), f"{old.number}={old.ip}:{old.port}")
        rest[0].cli("copies", "prepare", old.number, old.dir)
        old.configure(kernel.top)
        sh("sync", *["-f"] * ("disks" in FAMILIES), old.home)
        old.start()
        if self.dice.random() < 0.5:
            self.linger(0, 0.5)
            self.stop(kernel)

    def same_backup(self, kernel: Kernel) -> None:
        """A backup that no one has seen past. The kernel keeps its incarnation, and no reference breaks."""
        source, path = kernel.leader(), pathlib.Path(f"{kernel.name}.last").absolute()
        for it in kernel.copies:
            if it is not source:
                it.kill(signal.SIGTERM)
        source.kill(signal.SIGTERM)
        source.cli("backup", path, "--yes")
        for it in kernel.copies:
            it.wipe()
        source.cli("restore", path, "--yes")
        path.unlink()
        kernel.start()
        self.recover([kernel])

    def move(self, kernel: Kernel) -> None:
        (copy,) = kernel.copies
        copy.kill(signal.SIGTERM)
        source = copy.dir.rename(copy.home / "source")
        shutil.copytree(source, copy.dir, ignore=shutil.ignore_patterns("admin.sock"))
        grant = sh(PROGRAM, "-d", source, "move", "grant", copy.cli("move", "claim"))
        copy.cli("move", "finish", grant)
        shutil.rmtree(source)
        sh("sync", *["-f"] * ("disks" in FAMILIES), copy.home)
        copy.start()

    def restore(self, *kernels: Kernel) -> None:
        """Each goes back to a backup from after its last restore. Some are mute for their last moments."""
        chosen, copies = (
            {it: self.dice.choice(it.backups[-3:]) for it in kernels},
            [copy for it in kernels for copy in it.copies],
        )
        with (
            Wire.cut(copies, self.others(copies), both=False)
            if (is_mute := self.dice.random() < 0.5)
            else contextlib.nullcontext()
        ):
            if is_mute:
                self.linger(0.05, 1.5)
            for it in kernels:
                it.kill()
        losses = [note("loss", kernel=it.name, since=since) for it, (since, _) in chosen.items()]
        for kernel, (_, path) in chosen.items():
            kernel.restore(path)
            sleep(self.dice.choice([0, 0, 2]))
        self.recover(kernels)
        for hub in (it for it in kernels if it in self.net.hubs):
            for bank in (it for it in kernels if it in self.net.banks and it is not hub):
                hub.call(hub.escrow, "dismiss", bank.name)
        for it in losses:
            it.update(t1=now())

    def recover(self, kernels: Kernel) -> None:
        for it in kernels:
            it.whole()
            it.cli("url", "keep", "--yes")
        if not until(lambda: not self.net.unrecovered(), 120, 0.5):
            raise RuntimeError(f"no recovery in 120 s: {self.net.unrecovered()}")
        for kernel in kernels:
            for _, path in kernel.backups:
                path.unlink()
            kernel.backups = [(now(), kernel.backup())]

    joint = restore


def back_up(net: Scheme) -> None:
    while not STOP.wait(1):
        if (kernel := random.choice(net.kernels)).lock.acquire(blocking=False):
            with contextlib.suppress(RuntimeError):
                kernel.backups.append((now(), kernel.backup(tries=1)))
                if len(kernel.backups) > 3:
                    kernel.backups.pop(0)[1].unlink()
            kernel.lock.release()


def decide(registry: Kernel, *words: Any) -> None:
    pathlib.Path("change.toml").write_text(registry.cli("charter", "propose", *words))
    sh(PROGRAM, "governor", "sign", "change.toml", "--key", "governor.pem", "--yes")
    if words[0] != "found":
        registry.cli("charter", "submit", "change.toml")


def kernel_settings() -> dict:
    limits = (
        "checkpoint_bytes = 1000000\n"
        + "peer_outbox_entries = 12\nshort_outbox_entries = 2\nvat_queue_entries = 8\n" * ARGS.tight
    )
    return {
        "copies": ARGS.copies,
        "disk_mb": 300 * ("disks" in FAMILIES),
        "top": f"vat_cores = {ARGS.cores}" * bool(ARGS.cores),
        "limits": limits,
        "program": os.environ["VATKEEP_EARLIER"] if "upgrade" in FAMILIES else PROGRAM,
    }


def adopt_governors(net: Scheme, *words: Any) -> None:
    if "members" in FAMILIES:
        decide(
            net.registry,
            "found",
            "--quorum",
            1,
            *words,
            "--governor",
            "only=" + sh(PROGRAM, "governor", "new", "governor.pem"),
        )
        for it in net.kernels:
            it.cli("join", "change.toml", "--yes")


def prepare_faults(net: Scheme) -> None:
    net.losing = threading.Lock()
    for kernel in net.kernels:
        kernel.lock, kernel.backups = threading.Lock(), [(now(), kernel.backup())]
        for it in kernel.copies:
            if "disks" in FAMILIES:
                sh("sync", "-f", it.home)


def storm(net: Scheme, jobs: list[Callable[[], None]]) -> None:
    """Runs the jobs amid faults, and waits for them to end."""
    note("head", wall=wall(), **vars(ARGS))
    jobs = (
        jobs
        + [Nemesis(net, n).run for n in range(2)]
        + [lambda: back_up(net)] * bool({"restores", "joint"} & set(FAMILIES))
    )
    threads = [threading.Thread(target=it, daemon=True) for it in jobs]
    for it in threads:
        it.start()
    if "upgrade" in FAMILIES:
        upgrade(net)
    STOP.wait(ARGS.seconds)
    until(lambda: STOP.is_set() or not UNTRIED, 600)
    STOP.set()
    until(lambda: not any(it.is_alive() for it in threads), 150)
