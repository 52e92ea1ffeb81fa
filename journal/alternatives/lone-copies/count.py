"""Counts the wake-ups, CPU and packets of light.toml's copies, for each second of load.

Usage: count.py LAB RATE [DRILL'S FLAGS]. Run it in a network namespace of its own, since packets are counted for all of that.
"""

import subprocess
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path

SECONDS = 15


def children(process: int) -> list[int]:
    return [int(it) for task in Path(f"/proc/{process}/task").iterdir() for it in (task / "children").read_text().split()]


def sample(drill: int) -> Counter[str]:
    counts: Counter[str] = Counter()
    for task in (task for child in children(drill) for task in Path(f"/proc/{child}/task").iterdir()):
        try:
            name, status = (task / "comm").read_text().strip(), (task / "status").read_text()
            ran_us = int((task / "schedstat").read_text().split()[0]) // 1000
        except OSError:
            continue
        wakes = int(status.split("\nvoluntary_ctxt_switches:")[1].split()[0])
        counts.update({f"wakes {name}": wakes, "wakes": wakes, f"us {name}": ran_us, "us": ran_us})
    # A thread that has ended is missing from those.
    counts["process us"] = sum(time.clock_gettime_ns(~child << 3 | 2) for child in children(drill)) // 1000
    names, values = (line.split() for line in Path("/proc/net/snmp").read_text().splitlines() if line.startswith("Tcp:"))
    tcp = dict(zip(names, values, strict=True))
    counts.update({"packets": int(tcp["OutSegs"]), "dials": int(tcp["ActiveOpens"])})
    return counts


with tempfile.TemporaryDirectory() as home:
    text = Path(__file__).with_name("light.toml").read_text().replace(", 60]", f", {sys.argv[2]}]")
    Path(home, "light.toml").write_text(text)
    command = [sys.argv[1], "drill", f"{home}/light.toml", *sys.argv[3:]]
    drill = subprocess.Popen(command, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert drill.stdout
    while (line := drill.stdout.readline()) and not line.startswith("Setup ended"):
        print(line, end="")
    time.sleep(8)
    began, before = time.monotonic(), sample(drill.pid)
    time.sleep(began + SECONDS - time.monotonic())
    used = sample(drill.pid) - before
    print(", ".join(f"{name} {count / SECONDS:.0f}" for name, count in sorted(used.items()) if count >= SECONDS))
    print(drill.stdout.read())
