"""Compares the modes of `switches.patch`, which a kernel goes through in turn, 170 ms each.

    MODES=0,1,3 MODES_OUT=DIR vatkeep-lab bench settle --seconds 25 --overload-s 0
    python3 compare.py 0,1,3 DIR

A mode is a set of bits, which the code under test reads with `knob(bit)`. Each is compared with the first.
"""

import math
import statistics
import sys
from pathlib import Path

modes = sys.argv[1].split(",")
ratios: dict[str, list[float]] = {mode: [] for mode in modes}
for file in Path(sys.argv[2]).iterdir():
    turns = [(mode, int(ns), int(cranks)) for mode, ns, cranks in map(str.split, file.open())]
    for first in range(len(turns) - len(modes)):
        lap = turns[first : first + len(modes)]
        if [turn[0] for turn in lap] == modes and all(cranks > 3000 and ns > 9e7 for _, ns, cranks in lap):
            for mode, ns, cranks in lap:
                ratios[mode].append(math.log(ns / cranks * lap[0][2] / lap[0][1]))
for mode in modes[1:]:
    logs = ratios[mode]
    error = statistics.stdev(logs) / math.sqrt(len(logs))
    print(f"{mode}: {math.expm1(statistics.mean(logs)):+.1%} CPU for each crank, standard error {error:.1%}")
