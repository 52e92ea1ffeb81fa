"""A whole run on one machine: this process is the network and the faults, and `load` runs as it would anywhere."""

import argparse
import asyncio
import json
import random
import shutil
import subprocess
import sys
import time
from dataclasses import asdict
from pathlib import Path

import faults
import history
import judge
import machine
import network
from faults import Box, Complaint, Strike
from history import Json
from load import Settings
from proxy import Proxy

LAST_FAULT_S = 4  # Before the load ends, so that the last fault is also struck under load.


async def torment(
    box: Box, kernels: list[str], kinds: faults.Catalogue, seed: str, until: float, log: list[Json]
) -> None:
    """One fault at a time, in shuffled rounds. The next waits until the kernel's copies are sound again."""
    chance, round_ = random.Random(seed), list[str]()
    while await asyncio.sleep(chance.uniform(1, 2), True) and time.time() < until:
        round_ = round_ or chance.sample(list(kinds), len(kinds))
        kernel, kind = chance.choice(kernels), round_.pop()
        entry: Json = {"kind": kind, "kernel": kernel, "start": time.time(), "restarts": [], "complaint": None}
        log.append(entry)
        try:
            strike = Strike(box, random.Random(chance.random()), await box.leader(kernel), entry["restarts"])
            entry |= {"start": time.time(), "leader": strike.leader.name, "notes": strike.notes}
            await kinds[kind](strike)
            entry["end"] = time.time()
            await box.leader(kernel)
            entry["sound"] = time.time()
        except Complaint as complaint:
            entry["complaint"] = str(complaint)
            entry.setdefault("end", time.time())
            return


async def audit(box: Box, kernel: str) -> Json:
    """The kernel's own comparison of its tables with its peers', which only its admin socket offers."""
    entry: Json = {"kind": "audit", "kernel": kernel, "start": time.time(), "restarts": [], "complaint": None}
    try:
        await asyncio.to_thread(box.program.ask, box.directory(await box.leader(kernel)), "audit")
    except (Complaint, subprocess.SubprocessError) as error:
        entry["complaint"] = str(error)
    return entry | {"end": time.time()}


async def keep_cold(box: Box) -> None:
    while await asyncio.sleep(0.2, True):
        for copy in box.plan.copies:
            await asyncio.to_thread(machine.chill, box.store(copy))


async def storm(box: Box, settings: Settings, args: argparse.Namespace) -> list[Json]:
    three, overlap = len(box.plan.copies) > len(box.plan.kernels), args.overlap
    kinds = faults.THREE_COPIES if three else faults.ONE_COPY
    kinds = kinds | ((faults.OWN_DISKS | (faults.THREE_DISKS if three else {})) if box.disks else {})
    if args.copies == 4:
        kinds = kinds | faults.FOUR_COPIES
    kinds = {kind: faults.ALL[kind] for kind in args.only or kinds}
    await box.proxy.listen()
    box.start(*box.plan.copies)
    homes = {kernel: [box.directory(copy) for copy in box.plan.copies_of(kernel)] for kernel in box.plan.kernels}
    box.plan.tokens = await asyncio.to_thread(network.deploy, box.program, homes)
    box.plan.save(box.folder)
    chilling = args.chill and asyncio.create_task(keep_cold(box))
    flags = [f"--{name.replace('_', '-')}={value}" for name, value in asdict(settings).items()]
    command = [
        str(Path(__file__).parent),
        "load",
        f"--net={box.folder}",
        f"--history={box.folder / 'history.gz'}",
        *flags,
    ]
    client = await asyncio.create_subprocess_exec(sys.executable, "-B", *command, stdout=subprocess.PIPE)
    log: list[Json] = []
    try:
        assert client.stdout and await client.stdout.readline(), "the load did not begin"
        until = time.time() + settings.seconds - LAST_FAULT_S
        groups = [[kernel] for kernel in box.plan.kernels] if overlap else [box.plan.kernels]
        await asyncio.gather(*(torment(box, group, kinds, f"{settings.seed} {group}", until, log) for group in groups))
        assert await client.wait() == 0, "the load failed"
    finally:
        if client.returncode is None:
            client.kill()
    if chilling:
        chilling.cancel()
    for copy, process in box.running.items():
        if process.poll() is not None:
            moment, complaint = time.time(), f"{copy.name} exited by itself with {process.returncode}"
            log.append(dict(kind="none", kernel=copy.kernel, start=moment, end=moment, restarts=[], complaint=complaint))
    audits = await asyncio.gather(*(audit(box, kernel) for kernel in box.plan.kernels))
    return log + [entry for entry in audits if entry["complaint"]]


def run(
    program: network.Program, plan: network.Plan, limits: dict[str, int], settings: Settings, args: argparse.Namespace
) -> bool:
    """Keeps the history and the logs, and if a promise broke, the stores too."""
    # The default of 16 MiB would leave a short run with no checkpoint to send to a wiped copy.
    limits = {"checkpoint_bytes": random.Random(settings.seed).choice([1 << 18, 1 << 20, 1 << 22])} | limits
    folder, program.shim = args.folder, args.folder / "shim.so"
    (folder / "logs").mkdir(parents=True)
    machine.sh("cc", "-O2", "-shared", "-fPIC", "-o", program.shim, Path(__file__).resolve().parent.parent / "lib" / "shim.c", "-ldl")
    wire = Proxy(plan, args.round_trip_ms, args.copies_round_trip_ms) if args.wire == "proxy" else machine.Packets()
    box = Box(program, folder, plan, wire)
    box.disks = {copy: machine.Disk(box.directory(copy), args.disk_mb) for copy in plan.copies if args.disk_mb}
    network.configure(folder, plan, network.create(program, folder, plan), wire.route, "", limits, tls=False)
    for disk in box.disks.values():
        machine.sh("sync", "-f", disk.place)  # A power cut must not lose the files that were just written here.
    try:
        log = asyncio.run(storm(box, settings, args))
    finally:
        for process in box.running.values():
            process.kill()
            process.wait()
        for disk in box.disks.values():
            machine.sh("umount", disk.place)
    (folder / "faults.json").write_text(json.dumps(log, indent=1))
    held = judge.report(history.assemble(history.read_events(folder / "history.gz"), log, limits), settings.outage)
    if held:
        for copy in plan.copies:
            shutil.rmtree(folder / copy.host)
    return held
