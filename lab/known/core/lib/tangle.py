"""A promise cycle that crosses a link with a round trip of 200 ms many times."""

import subprocess
import sys

import rig
from rig import HERE, Kernel, now, time, until

DELAY = HERE.parent.parent / "copies" / "lib" / "delay.py"


def seconds_to_reject(programs, crossings, most):
    """From when the cycle is closed. None if it takes over `most`."""
    kernels = []
    for number, rig.PROGRAM in enumerate(programs):
        kernels.append(kernel := Kernel(f"k{number}", module=HERE / "tangle.wasm"))
        subprocess.Popen([sys.executable, "-B", DELAY, kernel.node.ip, "23001", str(kernel.node.port), "200"], stderr=subprocess.DEVNULL)
    time.sleep(1)

    def cli(number, *words, **options):
        rig.PROGRAM = programs[number]
        return kernels[number].cli(*words, **options)

    for one, other in (0, 1), (1, 0):
        cli(one, "member", "add", "-", "--yes", stdin=cli(other, "member", "card").replace(f':{kernels[other].node.port}"', ':23001"'))
        assert ":23001" in cli(one, "member", "list")
    shared = cli(1, "ref", "share", "-", stdin=cli(1, "vat", "url", "v"))
    first = kernels[0]
    first.begin("cycle", "begin", rig.ref(rig.token(cli(0, "ref", "import", "-", stdin=shared))), crossings - 1)
    assert until(120, lambda: first.call("is_closed")), "the cycle was never closed"
    closed = now()
    while (outcome := first.outcome("cycle", 2))[0] == 202:
        if now() > closed + most:
            return None
    assert "Cycle" in str(outcome), outcome
    return now() - closed
