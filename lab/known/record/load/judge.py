"""Checks a history against every promise, and prints how long clients waited."""

import math
import re
from collections import Counter, defaultdict

import judge_money
import judge_objects
import judge_queues
from evidence import BACKPRESSURE, Verdict
from history import Fault, History, Op, Outcome, is_final

SETTLING_S = 60
PASSING = {"NotLeader", "Unavailable", "Interrupted", "Busy", "OutboxFull", "QueueFull"}
EXPECTED_ERRORS = {
    "reused key": "KeyReused",
    "reused id": "Threw",
    "wrong url": "UnknownUrl",
    "revoked url": "UrlRevoked",
    "debit out of scope": "Threw",
}
MAY_BE_REJECTED = {"tell", "ask", "hear", "wait", "tour", "lend", "rush", "chain", "knot", "abandon", "revoked"}  # `judge_objects` says when.
BEFORE_THE_KEY = {"NotLeader", "Unavailable", "Interrupted"}
AFTERMATH_S = 0.1
RUN_UP_S = 31  # The longest that the workload itself keeps a call open.


def wait_of(op: Op) -> float:
    return op.outcomes[0].answered - op.due if op.outcomes else math.inf


def check_calls(history: History, outage_s: float, verdict: Verdict) -> None:
    first_under_key: dict[str, Outcome] = {}
    # When a client was first told that the call under each key had been saved.
    saved: dict[str, float] = defaultdict(lambda: math.inf)
    for op in (op for op in history.ops if op.key and op.kind != "reused key" and not op.turned_back):
        for it in op.tries:
            if it.body and ("result" in it.body or "pending" in it.body or is_final(it.body) and op.method):
                saved[op.key] = min(saved[op.key], it.answered)
    for op in history.ops:
        for it in (it for it in op.tries if it.body and "error" in it.body):
            error = it.body["error"]
            verdict.claim("an error has all its fields", {"code", "effect", "message", "retry"} <= set(error), op, error)
            if op.key and op.kind != "reused key" and not is_final(it.body):
                if error["code"] in BEFORE_THE_KEY:
                    verdict.claim("a key that was not read is in doubt", error["effect"] == "in_doubt", op, error)
                if it.time > saved[op.key]:
                    verdict.claim("a repeat is never told that it did not run", error["effect"] != "did_not_run", op, it)
        pending = any(it.body and "pending" in it.body for it in op.tries) and op.method
        if not op.refused and not pending:
            # The 60 s count from the end of the fault, if any, during which the call was made or that it ran into.
            healed = max([op.due, *(it.end for it in history.faults if it.start - RUN_UP_S < op.due < it.end)])
            verdict.claim(
                "every call is answered within 60 s",
                op.due + wait_of(op) <= healed + SETTLING_S + outage_s,
                op,
                op.tries[-3:],
            )
        for body in (it.body for it in op.tries if it.body and "error" in it.body and not is_final(it.body)):
            verdict.claim("errors are the documented ones", body["error"]["code"] in PASSING, op, body)
        for outcome in op.outcomes:
            if op.kind in EXPECTED_ERRORS:
                verdict.claim(f"a {op.kind} is refused", outcome.code == EXPECTED_ERRORS[op.kind], outcome)
                continue
            if op.method is None:
                verdict.claim(
                    "no look-up is stale", not outcome.code, outcome, "after", first_under_key.get(op.key or "")
                )
            elif op.method not in MAY_BE_REJECTED:
                verdict.claim("errors are the documented ones", not outcome.code, outcome)
            if op.key and (first := first_under_key.setdefault(op.key, outcome)) is not outcome:
                verdict.claim("a key has one outcome", outcome.body == first.body, first, outcome)


def examine(history: History, outage_s: float = 0) -> Verdict:
    verdict = Verdict()
    check_calls(history, outage_s, verdict)
    for fault in history.faults:
        verdict.claim("kernels recover as documented", not fault.complaint, fault)
    if verdict.claim("the final state can be read", history.after, "a kernel gave no answer for 60 s"):
        judge_money.check(history, verdict)
        judge_objects.check(history, verdict)
        judge_queues.check(history, verdict)
    return verdict


def spread(waits: list[float]) -> str:
    ranked = sorted(waits)
    return "".join(f"{1000 * ranked[math.ceil(share * len(ranked)) - 1]:10.1f}" for share in (0.5, 0.99, 1))


def stall(timed: list[Op], fault: Fault, until: float) -> tuple[float, float]:
    """The longest wait of a settlement that a fault can have touched; and the longest part of one after its end."""
    ends = [(op.due, op.due + wait_of(op)) for op in timed if op.due < until and not op.refused]
    touched = [(due, end) for due, end in ends if end > fault.start and due > fault.start - 1]
    return (
        max((end - due for due, end in touched), default=0),
        max((end - max(due, fault.end) for due, end in touched), default=0),
    )


def refusals(history: History, start: float, end: float) -> str:
    """Of the calls that began in a span of time, those whose first try met backpressure."""
    firsts = [op.tries[0].body or {} for op in history.ops if start < op.began < end and op.tries]
    errors = (it["error"] for it in firsts if it.get("error", {}).get("code") in ("Busy", *BACKPRESSURE))
    causes = Counter(re.sub(r"\d+", "N", it["message"])[:60] for it in errors)
    return f"of {len(firsts)} calls, refused: {dict(causes)}" if causes else ""


def print_waits(history: History, timed: list[Op]) -> None:
    """A wait runs from when the settlement was due to its outcome, retries included."""
    seconds = defaultdict(list)
    for op in timed:
        seconds[int(op.due)].append(op)
    print(
        f"second 0 is Unix time {history.head['zero']:.3f}. Waits are in ms; `lag` is the client's own worst lateness."
    )
    print("second    due retried gave-up       p50       p99       max       lag")
    for label, ops in [*sorted(seconds.items()), ("all", timed)]:
        waits = [wait_of(op) for op in ops if not op.refused]
        struck = " ".join(
            f"{it.kind}:{it.kernel}" for it in history.faults if label in range(int(it.start), int(it.end) + 1)
        )
        counts = f"{len(ops):7}{sum(len(op.tries) > 1 for op in ops):8}{len(ops) - len(waits):8}"
        lag = max(op.began - op.due for op in ops)
        print(f"{label:>6}{counts}{spread(waits or [math.inf])}{1000 * lag:10.1f}  {struck}")
    for fault in history.faults:
        until = min((it.start for it in history.faults if it.start > fault.end), default=math.inf)
        longest, afterwards = stall(timed, fault, until - AFTERMATH_S)
        when = f"at {fault.start:.2f} for {fault.end - fault.start:.2f} s"
        sound = f"sound {fault.sound - fault.end:.1f} s after" if fault.sound else "NOT SOUND"
        print(f"stall {fault.kind}:{fault.kernel} {when}, longest wait {longest:.3f} s, {afterwards:.3f} s after, {sound}", end=" ")
        print(fault.notes or "", refusals(history, fault.start, max(fault.end, min(until, fault.end + 1))))


def report(history: History, outage_s: float = 0) -> bool:
    """Whether every promise held."""
    if timed := [op for op in history.ops if op.kind == "timed"]:
        print_waits(history, timed)
    verdict = examine(history, outage_s)
    for name, count in sorted(verdict.tested.items()):
        failures = verdict.broken.get(name, [])
        print(f"{'BROKEN' if failures else 'held':6} {name}: {len(failures)} of {count} failed")
        for failure in failures[:3]:
            print("         ", failure[:1500])
    ends = Counter(
        op.outcomes[0].result.get("reason", "committed").split(": ")[-1].rstrip("0123456789 ")
        for op in timed
        if op.outcomes and op.outcomes[0].result
    )
    errors = Counter(
        it.body["error"]["code"] for op in history.ops for it in op.tries if it.body and "error" in it.body
    )
    print(f"settlements: {dict(ends)}\nerrors: {dict(errors)}")
    totals = (
        f"{len(history.ops)} operations, {sum(len(op.tries) for op in history.ops)} tries, {len(history.faults)} faults"
    )
    print(f"{'FAIL' if verdict.broken else 'PASS'}: {totals}")
    return not verdict.broken
