"""Runs main.toml while every kernel changes its switches each 3 s, and prints each variant's medians.

Usage: slots.py ROUNDS VARIANT...   A variant is some switches' letters, or - for none.
"""

import os
import re
import subprocess
import sys
import tempfile
import time
from pathlib import Path
from statistics import median

SLOT_S = 3


def thread_ticks() -> dict[str, int]:
    ticks = {}
    for stat in Path("/proc").glob("[0-9]*/task/*/stat"):
        try:
            name, rest = stat.read_text().split("(", 1)[1].rsplit(") ", 1)
        except OSError:
            continue
        if name in ("kernel", "sockets", "sync", "count", "vats", "checkpoint"):
            ticks[f"{name} {stat}"] = sum(map(int, rest.split()[11:13]))
    return ticks


variants = sys.argv[2:]
slots = variants * int(sys.argv[1])
seconds = SLOT_S * len(slots)
with tempfile.TemporaryDirectory() as home:
    text = Path("workloads/main.toml").read_text()
    text = text.replace("load_s = 20", f"load_s = {seconds}").replace("[20, 8334]", f"[{seconds}, 8334]")
    text = text.replace("setup_s = 10", "setup_s = 60").replace("8334", os.environ.get("RATE", "8334"))
    Path(home, "main.toml").write_text(text)
    switches = Path(home, "switches")
    command = ["target/release/vatkeep-lab", "drill", f"{home}/main.toml", "--timeline"]
    command += os.environ.get("DRILL", "").split()
    environment = {**os.environ, "SWITCHES": str(switches)}
    drill = subprocess.Popen(command, env=environment, text=True, stdout=subprocess.PIPE, stderr=subprocess.STDOUT)
    assert drill.stdout
    while (line := drill.stdout.readline()) and not line.startswith("Setup ended"):
        print(line, end="")
    began, loads = time.monotonic(), []
    for nth, variant in enumerate(slots):
        switches.write_text(variant)
        time.sleep(max(0, began + nth * SLOT_S + 0.9 - time.monotonic()))
        before = thread_ticks()
        time.sleep(max(0, began + (nth + 1) * SLOT_S - 0.1 - time.monotonic()))
        used = {key: (now - before.get(key, 0)) / (SLOT_S - 1) for key, now in thread_ticks().items()}
        kernels = sorted(it for key, it in used.items() if key.startswith("kernel"))
        loads.append((sum(used.values()), *kernels[-1:-3:-1]))
    report = drill.stdout.read()
waits = re.findall(r"^ +\d+ +\d+ +\d+ +(\S+) +(\S+) +\d+$", report, re.MULTILINE)
print(report.splitlines()[-1])
print("variant: p50, p99 of each slot, all %, two busiest threads %")
for variant in variants:
    own = [nth for nth, it in enumerate(slots) if it == variant]
    rows = [
        [float(it.replace("infinite", "inf")) for it in waits[nth * SLOT_S + second]]
        for nth in own
        for second in (1, 2)
    ]
    p99s = " ".join(f"{max(rows[at][1], rows[at + 1][1]):.0f}" for at in range(0, len(rows), 2))
    shares = " ".join(f"{median(loads[nth][column] for nth in own):.0f}" for column in range(3))
    print(f"{variant}: {median(row[0] for row in rows):.1f}, {p99s}, {shares}")
