"""Upgrades a scheme from the last release under the load, by the steps of docs/reference/upgrading.md."""

import random
import shutil
import signal
import threading
from collections.abc import Callable
from functools import partial

from net import PROGRAM, Copy, Kernel, Scheme, now, sleep
from record import ARGS, FAMILIES, note

# A step leaves old and new side by side for so long.
PAUSE_S = 1.5
DONE = threading.Event()


def is_upgraded() -> bool:
    """A bank of 0.7 knows no deadline, and may take a repeat with another reference for the paid one."""
    return DONE.is_set() or "upgrade" not in FAMILIES


def restart(kernel: Kernel, copy: Copy) -> None:
    copy.kill(signal.SIGTERM)
    copy.program = PROGRAM
    copy.start()


def restart_from_image(kernel: Kernel, copy: Copy) -> None:
    """The image keeps the very files, as one of a whole disk would, so it is not taken for a backup."""
    copy.kill(signal.SIGTERM)
    shutil.copytree((copy.dir / "store").rename(copy.home / "image"), copy.dir / "store")
    restart(kernel, copy)


def roll_back(kernel: Kernel, copy: Copy) -> None:
    """The earlier program is offered the lead, which it may take only while some other copy runs it too."""
    copy.wipe()
    (copy.home / "image").rename(copy.dir / "store")
    copy.program = kernel.program
    copy.start()
    sleep(2 * PAUSE_S)
    kernel.cli("copies", "hand-over", copy.number, check=False)
    sleep(2 * PAUSE_S)
    if kernel.leader() is copy and all(it.program == PROGRAM for it in kernel.copies if it is not copy):
        raise RuntimeError(f"{copy.name} leads on the earlier program")
    restart_from_image(kernel, copy)


def take_step(kernel: Kernel, kind: str, step: Callable[[], object]) -> None:
    """Faults strike the other kernels meanwhile."""
    with kernel.lock:
        event = note("fault", kind=kind, kernels=[kernel.name])
        step()
        event["t1"] = now()
        kernel.whole()
    sleep(PAUSE_S)


def upgrade(net: Scheme) -> None:
    """The earlier release first serves for as long as the later one will."""
    sleep(ARGS.seconds)
    dice, imaged = random.Random(ARGS.seed), {}
    for kernel in dice.sample(net.kernels, len(net.kernels)):
        leader = kernel.leader()
        for copy in sorted(kernel.copies, key=lambda it: it is leader):
            if "rollbacks" in FAMILIES and imaged.setdefault(kernel, copy) is copy:
                take_step(kernel, "new_program", partial(restart_from_image, kernel, copy))
                take_step(kernel, "rollback", partial(roll_back, kernel, copy))
            else:
                take_step(kernel, "new_program", partial(restart, kernel, copy))
    for vats in ["directory"], ["escrow"], ["hub"], ["screen"], ["ledger", "bank"]:
        for kernel in dice.sample(net.kernels, len(net.kernels)):
            for vat in (it for it in vats if hasattr(kernel, it)):
                take_step(kernel, "new_module", partial(kernel.cli, "vat", "upgrade", vat, f"example:{vat}"))
    DONE.set()
    for kernel, copy in imaged.items():
        take_step(kernel, "rollback", partial(roll_back, kernel, copy))
