"""Times one process of each library: its settlements a second, and its longest wait if a leader pauses."""

import json
import signal
import sys
import time
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import Cluster
from drive import COMMANDS, Banks

ACCOUNTS = 5000
BALANCE = 10**9


def load(banks, open_calls, seconds, meanwhile=lambda: None):
    arguments = ["load", banks.escrow, *banks.tellers, ACCOUNTS, 1000 * seconds]
    began, loops = time.monotonic(), [banks.hub.begin(*arguments) for _ in range(open_calls)]
    meanwhile()
    counts, waits = zip(*(loop.result() for loop in loops), strict=True)
    return sum(counts), time.monotonic() - began, max(waits)


def check_books(cluster, banks, paid):
    totals = [cluster.client(1 + bank).read(banks.ledgers[bank], "summary")["total"] for bank in range(2)]
    assert totals == [ACCOUNTS * BALANCE - paid, ACCOUNTS * BALANCE + paid]


def saturate(cluster, language):
    # Python has a thread for each open call.
    banks, open_calls = Banks(cluster, language, ACCOUNTS, BALANCE), 64 if language == "python" else 2000
    warm_up, (count, seconds, _) = load(banks, open_calls, 3)[0], load(banks, open_calls, 5)
    check_books(cluster, banks, warm_up + count)
    return round(count / seconds)


def pause_the_leader(cluster, language):
    banks, leader = Banks(cluster, language, ACCOUNTS, BALANCE), cluster.leader()

    def pause():
        time.sleep(1)
        cluster.signal(leader, signal.SIGSTOP)
        cluster.callback(cluster.signal, leader, signal.SIGCONT)

    warm_up, (count, _, longest_ms) = load(banks, 16, 1)[0], load(banks, 16, 3, pause)
    check_books(cluster, banks, warm_up + count)
    return longest_ms


for language in sys.argv[1:] or COMMANDS:
    figures = {"library": language}
    for name, copies, measure in [("settlements_per_s", 1, saturate), ("paused_ms", 3, pause_the_leader)]:
        with TemporaryDirectory() as scratch, Cluster(Path(scratch), kernels=3, copies=copies) as cluster:
            figures[name] = measure(cluster, language)
    print(json.dumps(figures), flush=True)
