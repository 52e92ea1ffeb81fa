#!/usr/bin/env python3
"""Sums up the traces that trace.patch leaves: report.py DIR FROM_S TO_S KERNEL...

Times count from the first request after k0's longest lull, which is the start of a drill's load, or with Z=1 from its
start. Steps are: z asleep, y polling sockets, i taking input, g the gateway, s sealing, p appending, a writing, 8
sweeping the cache, and turns of 0 peers, 1 vats, 2 clients, 3 timers, 4 collection, 5 jobs and 6 the cycle collector.
"""

import array
import os
import sys
from collections import Counter, deque

directory, start_s, end_s = sys.argv[1], float(sys.argv[2]), float(sys.argv[3])
shown = int(os.environ.get("N", 10))


def events(kernel):
    data, words = open(f"{directory}/{kernel}", "rb").read(), array.array("Q")
    words.frombytes(data[: len(data) // 16 * 16])
    return ((t, chr(word & 255), word >> 8) for t, word in zip(words[::2], words[1::2]))


def percentiles(values):
    values = sorted(values) or [0]
    return "/".join(str(values[int((len(values) - 1) * p)]) for p in (0.5, 0.99, 0.999, 1))


requests = [t for t, kind, _ in events("k0") if kind == "R"][:20000]
zero = requests[0] if "Z" in os.environ else max(zip(requests, requests[1:]), key=lambda p: p[1] - p[0])[1]
for kernel in sys.argv[4:]:
    total, count, lap, appended = Counter(), Counter(), Counter(), deque()
    syncs, waits, checkpoints, long = [], [], [], []
    last = last_cpu = None
    for t, kind, value in events(kernel):
        at = (t - zero) / 1e6
        if not start_s <= at < end_s or kind == "R":
            continue
        count[kind] += 1
        if kind == "A":
            appended.append((value, t))
        elif kind == "T":
            while appended and appended[0][0] <= value:
                waits.append(t - appended.popleft()[1])
        elif kind == "D":
            syncs.append(value)
            long += [(value, at, "sync", 0)] * (value > 4000)
        elif kind == "K":
            checkpoints.append(f"{at:.2f}")
        else:
            total[kind] += t - (last or t)
            lap[kind] += (t - (last or t)) * (kind != "z")
            last = t
        if kind == "c":
            value, core = divmod(value, 256)
            cpu, last_cpu = value - (last_cpu or value), value
            total["CPU"] += cpu
            long += [(lap.total(), at, f"<{lap.most_common(1)[0][0]}@{core}>", cpu)] * (lap.total() > 2000)
            lap.clear()
    span = end_s - start_s
    shares = (f"{kind}={us / span / 1e4:.0f}" for kind, us in total.most_common(11))
    print(kernel, "%", *shares, f"syncs/s {count['D'] / span:.0f}")
    print(" sync us", percentiles(syncs), "to durable", percentiles(waits), "checkpoints", *checkpoints[:shown])
    worst = sorted(sorted(long)[-shown:], key=lambda step: step[1])
    print(f" {len(long)} long, ms(CPU):", *(f"{at:.2f}:{what}{us // 1000}({cpu // 1000})" for us, at, what, cpu in worst))
