"""Each `QueueFull` needs a cause: a full disk, a wait of 30 s, or enough calls under way to fill the vat's queue."""

import bisect
import itertools
import math
import re
from collections import defaultdict
from collections.abc import Iterator

from evidence import Verdict, home
from history import History, Json, Op, is_final

SHED_S = 30
# Room is seen to be back within a second or two.
ROOM_S = 3
# The most tasks that one call can have in one vat's queue at a time, if that is over one.
TASKS = {"chain": 5, "tour": 2, "lend": 2}
# These make one call to another kernel, which has the whole of a queue. A vat's call within its kernel has half.
PLAIN = {"tell", "ask", "hear", "rush", "wait", "lend"}


class Queue:
    """An upper bound on a queue's length over time, from (start, end, tasks)."""

    def __init__(self, spans: list[tuple[float, float, int]]) -> None:
        steps = sorted([(start, tasks) for start, _, tasks in spans] + [(end + 1e-6, -tasks) for _, end, tasks in spans])
        self.times, self.lengths = [time for time, _ in steps], [0, *itertools.accumulate(it for _, it in steps)]

    def most(self, start: float, end: float) -> int:
        return max(self.lengths[bisect.bisect_left(self.times, start) : bisect.bisect_right(self.times, end) + 1])


def vats_of(op: Op) -> set[str]:
    """Those that a call can reach."""
    named = {f"ledger@{it}" for it in re.findall(r"'(?:teller|tight|narrow)@(\w+)", str(op.args))}
    named |= set(re.findall(r"'(tracer@\w+)", str(op.args)))
    return named | {op.target.replace("reader@", "ledger@")}


class Ends:
    """By when a call can have left nothing in any queue."""

    def __init__(self, history: History) -> None:
        self.lines, self.shown, self.applied = defaultdict(list), {}, defaultdict(lambda: math.inf)
        shown = defaultdict(list)
        for it in history.outcomes("length", "tell", "hear", "ask"):
            if not it.code:
                shown[it.op.args[2] if it.op.method == "ask" else home(it.op.target)].append((it.result, it.answered))
        for kernel, after in history.after.items():
            ranked = [*sorted(shown[kernel]), (math.inf, math.inf)]
            earliest = list(itertools.accumulate((time for _, time in reversed(ranked)), min))[::-1]
            self.shown[kernel] = [number for number, _ in ranked], earliest
            for number, line in enumerate(after["diary"], history.before[kernel]["lines"] + 1):
                if line["what"] != "sent":
                    self.lines[line["tag"]].append((self.written_by(kernel, number), line))
        for it in history.outcomes("settle", "status", None):
            if isinstance(it.result, dict) and it.result.get("applied") and "id" in it.result:
                self.applied[it.result["id"]] = min(self.applied[it.result["id"]], it.answered)

    def written_by(self, kernel: str, number: int) -> float:
        """When a client first saw that this line of a diary, or a later one, was there."""
        numbers, times = self.shown[kernel]
        return times[bisect.bisect_left(numbers, number)]

    def of(self, op: Op) -> float:
        if op.refused:
            return max(it.answered or it.time for it in op.tries)
        if not op.outcomes:
            return self.applied[op.args[0]["id"]] if op.method == "settle" else math.inf
        first = op.outcomes[0]
        if op.method == "tell" and not first.code:
            return max(first.answered, *(time for time, _ in self.lines.get(op.args[0], [(math.inf, None)])))
        if op.method == "settle" and not first.code:
            return max(first.answered, self.applied[op.args[0]["id"]])
        return first.answered


def refusals(history: History, ends: Ends) -> Iterator[tuple[Op, float, float, Json]]:
    """Each `QueueFull` that a client or a vat was told, with its call and a span in which it arose."""
    for op in history.ops:
        if op.method in (None, "status", "follow") or op.kind.startswith(("same", "twin", "reused")):
            continue  # These repeat what another call was told.
        for it in (it for it in op.tries if "QueueFull" in str(it.body)):
            yield op, op.began, it.answered, it.body
        for time, line in ends.lines.get(op.args[0], ()) if op.method == "tell" else ():
            if "QueueFull" in line["peer"]:
                yield op, op.began, time, line


def check(history: History, verdict: Verdict) -> None:
    ends, spans = Ends(history), defaultdict(list)
    for op in (op for op in history.ops if op.method):
        # A settlement's legs each have a reserve, a release or commit, and a receipt.
        tasks = 3 * len(op.args[0]["legs"]) if op.method == "settle" else TASKS.get(op.method, 1)
        for vat in vats_of(op):
            spans[vat].append((op.began, ends.of(op), tasks * (1 if op.key else len(op.tries))))
    queues = {vat: Queue(it) for vat, it in spans.items()}
    disks = [it for it in history.faults if it.kind.startswith("full")]

    def has_cause(op: Op, start: float, end: float, was_saved: bool, needs_room: bool) -> bool:
        vats, is_plain = vats_of(op), op.method in PLAIN
        if was_saved and op.method in ("tell", "ask", "rush", "wait"):
            vats = vats - {op.target}
        limit = history.queue_entries // (1 if is_plain else 2)
        was_full = any(it.kernel in map(home, vats) and it.start < end and start < it.end + ROOM_S for it in disks)
        has_waited = not is_plain and SHED_S <= end - start < math.inf
        return was_full and needs_room or has_waited or any(queues[it].most(start, end) > limit for it in vats)

    name = "only a full disk, a full queue or a long wait turns a call away"
    for op, start, end, what in refusals(history, ends):
        was_saved = is_final(what)
        verdict.claim(name, has_cause(op, start, end, was_saved, op.method != "wait" or not was_saved), op, what)
    # The one-way call of a `lend` has no label, so its failures can only be counted.
    if failed := len(ends.lines["ignore"]):
        excused = sum(has_cause(op, op.began, ends.of(op), True, False) for op in history.ops if op.method == "lend")
        verdict.claim(name, failed <= excused, failed, "one-way calls of `lend` failed, and", excused, "may have")
