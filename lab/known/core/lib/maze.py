"""A row of kernels that run `maze.rs`. Each knows only its neighbours, and the last link has a round trip of 200 ms."""

import subprocess
import sys

import rig
from rig import HERE, Kernel, now, time, until


def row(programs):
    """Returns the first of them."""
    kernels = []
    for number, rig.PROGRAM in enumerate(programs):
        kernels.append(kernel := Kernel(f"k{number}", module=HERE / "maze.wasm"))
        subprocess.Popen([sys.executable, "-B", HERE / "delay.py", kernel.node.ip, "23001", str(kernel.node.port), "200"], stderr=subprocess.DEVNULL)
    time.sleep(1)

    def cli(number, *words, **options):
        rig.PROGRAM = programs[number]
        return kernels[number].cli(*words, **options)

    for last in range(1, len(kernels)):
        ways = (last - 1, last), (last, last - 1)
        for one, other in ways:
            card = cli(other, "member", "card")
            slow = card.replace(f':{kernels[other].node.port}"', ':23001"')
            cli(one, "member", "add", "-", "--yes", stdin=slow if last == len(kernels) - 1 else card)
        for one, other in ways:
            shared = cli(other, "ref", "share", "-", stdin=cli(other, "vat", "url", "v"))
            kernels[one].call("meet", other, rig.ref(rig.token(cli(one, "ref", "import", "-", stdin=shared))))
    return kernels[0]


def close(kernel, name, path):
    kernel.begin(name, "begin", name, path)
    assert until(120, lambda: kernel.call("is_closed", name)), f"the cycle was never closed: {kernel.outcome(name)}"


def seconds_to_reject(kernel, name, most):
    """From now. None if it takes over `most`."""
    began = now()
    while (outcome := kernel.outcome(name, 2))[0] == 202:
        if now() > began + most:
            return None
    assert "Cycle" in str(outcome), outcome
    return now() - began
