"""The record of a run: gzipped JSON lines, each a list. Times are seconds on the client's monotonic clock.

["head", {...}]                                                 settings, and the wall-clock time of second 0
["op", id, due, began, kind, kernel, target, method, args, key] a request; references are written by name
["try", id, number, time, copy, stream]                         taken before it is written; stream 0 is plain HTTP
["answer", id, number, time, body]                              taken after it is read
["state", "before" | "after", {kernel: {...}}]                  all that the kernels list, with no traffic
"""

import gzip
import json
from dataclasses import dataclass, field
from pathlib import Path
from typing import Any

Json = Any
Event = list[Json]


@dataclass(slots=True)
class Try:
    time: float
    copy: int
    stream: int
    answered: float | None = None
    body: Json = None


@dataclass(slots=True)
class Op:
    id: int
    due: float
    began: float
    kind: str
    kernel: str
    target: str
    method: str | None
    args: list[Json]
    key: str | None
    tries: list[Try] = field(default_factory=list)
    outcomes: list["Outcome"] = field(default_factory=list)
    # A look-up of its key found that backpressure had turned the call back, and no one repeated it.
    turned_back: bool = False

    @property
    def refused(self) -> bool:
        """Whether its only try was turned away as not having run. A client that tried again is owed an outcome."""
        body = self.tries[0].body if len(self.tries) == 1 else {}
        return self.turned_back or bool(body) and not is_final(body) and body.get("error", {}).get("effect") == "did_not_run"

    def __str__(self) -> str:
        return (
            f"op {self.id} ({self.kind}: {self.target}.{self.method}{self.args} at {self.kernel}, {self.began:.3f} s)"
        )


@dataclass(slots=True)
class Outcome:
    """A final answer. What it reports was true at some moment from `sent` to `answered`."""

    op: Op
    copy: int
    sent: float
    answered: float
    body: Json

    @property
    def code(self) -> str | None:
        return self.body["error"]["code"] if "error" in self.body else None

    @property
    def is_ledgers_refusal(self) -> bool:
        """A ledger lacks the payer, or other holds take up its limit. `judge_money` checks that."""
        data = self.body.get("error", {}).get("data")
        return isinstance(data, dict) and "repeat" in data and data["code"] in ("no_account", "over_limit")

    @property
    def result(self) -> Json:
        return self.body.get("result")

    def __str__(self) -> str:
        return f"{self.op}, asked at {self.sent:.4f}, got {self.body} from copy {self.copy} at {self.answered:.4f}"


@dataclass
class Fault:
    """What `local` did, in the history's seconds. `restarts` are moments at which a kernel had no process."""

    kind: str
    kernel: str
    start: float
    end: float
    restarts: list[float]
    complaint: str | None
    notes: Json = None
    sound: float | None = None


@dataclass
class History:
    head: Json
    ops: list[Op]
    before: Json
    after: Json
    faults: list[Fault]
    queue_entries: int

    def outcomes(self, *methods: str | None) -> list[Outcome]:
        return [outcome for op in self.ops if op.method in methods for outcome in op.outcomes]


def is_final(body: Json) -> bool:
    return "pending" not in body and not body.get("error", {}).get("retry")


def read_events(path: Path) -> list[Event]:
    with gzip.open(path, "rt") as lines:
        return [json.loads(line) for line in lines]


def assemble(events: list[Event], faults: list[Json], limits: dict[str, int]) -> History:
    ops: dict[int, Op] = {}
    states = {}
    first_sent: dict[str, float] = {}
    head = events[0][1]
    for tag, *rest in events[1:]:
        if tag == "op":
            ops[rest[0]] = Op(*rest)
        elif tag == "try":
            op = ops[rest[0]]
            op.tries.append(Try(*rest[2:]))
            if op.key:
                first_sent.setdefault(op.key, rest[2])
        elif tag == "answer":
            op = ops[rest[0]]
            attempt = op.tries[rest[1]]
            attempt.answered, attempt.body = rest[2:]
            if is_final(attempt.body):
                # A key repeats its first outcome, however old that is.
                sent = first_sent[op.key] if op.key else attempt.time
                op.outcomes.append(Outcome(op, attempt.copy, sent, rest[2], attempt.body))
        else:
            states[rest[0]] = rest[1]
    last = {op.key: it.body for op in ops.values() if op.kind == "look-up" and not op.outcomes for it in op.tries if it.body}
    for op in (op for op in ops.values() if op.kind == "http"):
        op.turned_back = last.get(op.key, {}).get("error", {}).get("effect") == "did_not_run"
    keys = {op.key for op in ops.values() if op.turned_back}
    for op in ops.values():
        op.turned_back = op.key in keys
    zero = head["zero"]
    struck = [
        Fault(
            f["kind"],
            f["kernel"],
            f["start"] - zero,
            f["end"] - zero,
            [t - zero for t in f["restarts"]],
            f["complaint"],
            f.get("notes"),
            f["sound"] - zero if "sound" in f else None,
        )
        for f in faults
    ]
    return History(head, list(ops.values()), states["before"], states.get("after"), struck, limits.get("vat_queue_entries", 100_000))
