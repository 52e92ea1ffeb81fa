"""The kernel's own promises, from the tracers' diaries: delivery, atomic cranks, settling, identity and collection."""

import itertools
import sys
from collections import defaultdict
from dataclasses import dataclass

from evidence import BACKPRESSURE, Floor, Verdict, home, is_backpressure
from history import History, Op, Outcome

BAD_ENDS = {"throw": "Threw", "trap": "Trapped", "spin": "OutOfFuel"}
REJECTIONS = {"knot": ("Cycle", "ran"), "abandon": ("Abandoned", "ran")}
OVERDUE_S = 30 - 0.25
QUEUES_ARE_SMALL = any("vat_queue_entries" in word for word in sys.argv)


@dataclass(frozen=True)
class Line:
    kernel: str
    number: int
    what: str
    peer: str


def read_diaries(history: History) -> dict[str, list[Line]]:
    """By tag, in the order of kernel and number."""
    lines = defaultdict(list)
    for kernel, after in history.after.items():
        for number, line in enumerate(after["diary"], history.before[kernel]["lines"] + 1):
            lines[line["tag"]].append(Line(kernel, number, line["what"], line["peer"]))
    return lines


def was_declined(history: History, outcome: Outcome, error: object) -> bool:
    """Only a full disk or a small queue declines a call that was saved. Room is seen to be back within a second or two."""
    full = (it for it in history.faults if it.kind.startswith("full") and it.kernel == outcome.op.args[2])
    was_full = any(it.start < outcome.answered and outcome.sent < it.end + 3 for it in full)
    return "QueueFull" in str(error) and (was_full or QUEUES_ARE_SMALL)


def check_message(op: Op, lines: list[Line], verdict: Verdict, history: History) -> Line | None:
    """Returns the line whose number the client was told."""
    end = "well" if op.method == "rush" else op.args[-1]
    found = sorted((line.what, line.kernel, line.peer) for line in lines)
    to, sender = (home(op.target), "client") if op.method == "hear" else (op.args[2], op.kernel)
    sent, heard = [] if op.method == "hear" else [("sent", op.kernel, to)], [("heard", to, sender)]
    if op.refused:
        verdict.claim("what is refused did not run", not found, op, found)
    elif op.method == "ask" and op.outcomes and was_declined(history, op.outcomes[0], op.outcomes[0].code):
        verdict.claim("what is refused did not run", found == sent, op, found)
    elif end != "well":
        verdict.claim("a failed crank leaves nothing", found == (sent if op.method == "ask" else []), op, found)
        for outcome in op.outcomes:
            verdict.claim("a failed crank is reported", outcome.code == BAD_ENDS[end], outcome)
            if op.method != "ask" and outcome.code:
                verdict.claim("a failed crank is reported", outcome.body["error"]["effect"] == "did_not_run", outcome)
    elif len(found) == 2 and found[0][0] == "failed":
        verdict.claim(
            "a message fails only for want of room", found[1:] == sent and is_backpressure(found[0]), op, found
        )
    elif verdict.claim("a saved message arrives once", found == heard + sent, op, found):
        line = next(line for line in lines if line.what == ("sent" if op.method == "tell" else "heard"))
        for outcome in op.outcomes:
            true = {"Ok": line.number} if op.method == "rush" else line.number
            verdict.claim("a call gets its true result", outcome.result == true, outcome, "but wrote", line)
        return line
    return None


def check_rush(op: Op, lines: list[Line], verdict: Verdict, history: History) -> Line | None:
    """A call with an expiry is delivered as any other, or withdrawn no sooner than its span."""
    if op.outcomes and (error := (op.outcomes[0].result or {}).get("Err")):
        outcome, found = op.outcomes[0], [(line.what, line.kernel) for line in lines]
        verdict.claim("a withdrawn call did not run", found == [("sent", op.kernel)] and "DidNotRun" in error, outcome, found)
        if "Overdue" in error:
            verdict.claim("no span ends early", outcome.answered - outcome.sent >= op.args[3] / 1000, outcome)
        else:
            verdict.claim("a message fails only for want of room", was_declined(history, outcome, error), outcome)
        return None
    return check_message(op, lines, verdict, history)


def check_delivery(history: History, verdict: Verdict) -> None:
    diaries = read_diaries(history)
    pairs: dict[tuple[str, str], list[tuple[int, int]]] = defaultdict(list)
    streams: dict[tuple[int, str], list[tuple[float, int, int]]] = defaultdict(list)
    told: dict[str, list[tuple[int, Outcome]]] = defaultdict(list)
    for op in (op for op in history.ops if op.method in ("tell", "ask", "hear", "rush")):
        lines = diaries.pop(op.args[0], [])
        if not (line := (check_rush if op.method == "rush" else check_message)(op, lines, verdict, history)):
            continue
        told[line.kernel] += [(line.number, outcome) for outcome in op.outcomes]
        if op.method != "hear":
            heard, sent = sorted(lines, key=lambda it: it.what)
            pairs[sent.kernel, heard.kernel].append((sent.number, heard.number))
        elif len(op.tries) == 1:
            streams[op.tries[0].stream, op.target].append((op.tries[0].time, op.id, line.number))
    if QUEUES_ARE_SMALL and all(it.what == "failed" and "QueueFull" in it.peer for it in diaries.get("ignore", ())):
        diaries.pop("ignore", None)  # The senders of `lend`'s one-way call were told.
    verdict.claim("a saved message arrives once", not diaries, "no one sent", list(diaries.items())[:3])
    for pair, numbers in pairs.items():
        for one, two in itertools.pairwise(sorted(numbers)):
            verdict.claim("messages arrive in send order", one[1] < two[1], pair, "(sent as, heard as)", one, two)
    for stream, calls in streams.items():
        for first, second in itertools.pairwise(sorted(calls)):
            verdict.claim(
                "a stream's calls run in line order", first[2] < second[2], stream, "(at, op, line)", first, second
            )
    for read in (read for read in history.outcomes("length") if not read.code):
        told[read.op.kernel].append((read.result, read))
    for kernel, answers in told.items():
        floor = Floor(answers, history.before[kernel]["lines"])
        for number, outcome in answers:
            least, earlier = floor.at(outcome.sent)
            if outcome.op.method == "length":
                verdict.claim("no diary is stale", number >= least, outcome, "after", earlier)
                verdict.claim("nothing that was shown is erased", number <= history.after[kernel]["lines"], outcome)
            else:
                verdict.claim("writes are ordered in real time", number > least, outcome, "after", earlier)


def surely_restarted(history: History, opened: Outcome, fulfil: Op) -> bool:
    if all(attempt.copy != opened.copy for attempt in fulfil.tries):
        return True
    restarts = (time for fault in history.faults if fault.kernel == fulfil.kernel for time in fault.restarts)
    return any(opened.answered < time < fulfil.began for time in restarts)


def check_promises(history: History, verdict: Verdict) -> None:
    fulfilments = {it.op.args[0]: it for it in history.outcomes("fulfil")}
    waits = defaultdict(list)
    for wait in history.outcomes("wait"):
        if not (QUEUES_ARE_SMALL and "QueueFull (did not run)" in str(wait.body)):  # It never got the promise.
            waits[wait.op.args[0]].append(wait)
    for opened in (op.outcomes[0] for op in history.ops if op.method == "open" and op.outcomes):
        tag, lasting = opened.op.args
        fulfil = fulfilments.get(tag)
        if fulfil and surely_restarted(history, opened, fulfil.op):
            name = "a promise with a deadline survives a restart" if lasting else "a restart rejects an open promise"
            verdict.claim(name, fulfil.result is lasting, opened, fulfil)
        for wait in waits[tag]:
            if fulfil and fulfil.result:
                verdict.claim("importers see the decider's outcome", wait.result == tag, wait, "but", fulfil)
                continue
            error = wait.body.get("error", {})
            agreed = not lasting and wait.code == waits[tag][0].code and error.get("effect") == "ran"
            verdict.claim("importers see the decider's outcome", agreed, wait, waits[tag][0], fulfil)
            if wait.code == "Overdue":
                verdict.claim(
                    "a neglected promise is overdue at 30 s", wait.answered - opened.sent >= OVERDUE_S, opened, wait
                )
            else:
                distinct = wait.code == "PeerRestarted" and error.get("state_lost") is False
                verdict.claim("a restart has its own error", distinct, wait)


def check_identity(history: History, verdict: Verdict) -> None:
    for tour in history.outcomes("tour"):
        if not (tour.code and is_backpressure(tour.body)):
            name = "regular" if tour.op.args[1]["regular"] else tour.op.args[0]
            verdict.claim("two routes give one live object", sorted(tour.result or []) == sorted(["first", name]), tour)
    for loan in history.outcomes("lend"):
        if not (loan.code and is_backpressure(loan.body)):
            verdict.claim("a late drop frees nothing that is held", loan.result == loan.op.args[0], loan)
    for kernel, after in history.after.items():
        before = history.before[kernel]["tables"]
        verdict.claim("all garbage is collected", after["tables"] == before, kernel, before, "became", after["tables"])


def check_oddities(history: History, verdict: Verdict) -> None:
    for it in history.outcomes("chain"):
        if not (it.code and is_backpressure(it.body)):
            in_order = it.result and it.result[0] < it.result[1] < it.result[2]
            verdict.claim("later calls never overtake pipelined ones", in_order, it)
    for method, (code, effect) in REJECTIONS.items():
        for it in history.outcomes(method):
            error = it.body.get("error", {})
            right = (it.code, error.get("effect")) == (code, effect) or it.code in BACKPRESSURE
            verdict.claim(f"{code} arises for its cause", right, it)
    for it in (it for it in history.outcomes("revoked") if not is_backpressure(it.body)):
        verdict.claim("Revoked arises for its cause", it.result == "Some(Revoked) Some(DidNotRun)", it)
    for it in (it for it in history.outcomes("nap") if not it.code):
        span = it.op.args[0] / 1000
        verdict.claim("no span ends early", it.answered - it.sent >= span, it)
        struck = [f.end for f in history.faults if f.start < it.answered and not f.kind.startswith("flood")]
        verdict.claim("a timer is at most 15 s late", it.answered <= max([it.sent + span, *struck]) + 15, it)
    for it in history.outcomes("weigh"):
        verdict.claim("a confirmed row is kept", it.result == history.head["row_bytes"], it)


def check(history: History, verdict: Verdict) -> None:
    check_delivery(history, verdict)
    check_promises(history, verdict)
    check_identity(history, verdict)
    check_oddities(history, verdict)
