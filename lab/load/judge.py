"""Checks a record against the promises. `judge.py RECORD` exits with 1 if one is broken.

The ledgers' final lines are the truth, and every earlier answer must fit them. Only what the promises leave
out is excused. If a restore or a wrong clock may explain a broken claim, that cause follows in brackets.
"""

import gzip
import itertools
import json
import math
import pathlib
import re
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable, Iterator
from typing import Any

import claims

HOUR_MS = 3_600_000


def read(path: str | pathlib.Path) -> list[dict]:
    with gzip.open(path, "rt") as file:
        return [json.loads(line) for line in file]


def result(op: dict) -> Any:
    return op.get("body", {}).get("result")


def error(op: dict) -> dict:
    return op.get("body", {}).get("error", {})


def data(op: dict) -> dict:
    return error(op).get("data") if isinstance(error(op).get("data"), dict) else {}


def amount_of(op: dict) -> int:
    """The most that it can move. A payment may be returned, through another escrow."""
    terms = op["args"][0] if op["args"] and isinstance(op["args"][0], dict) else {}
    return 2 * terms.get("amount", 0) + sum(abs(it[2]) for it in op.get("legs", []) + terms.get("items", []))


def terms_of(op: dict) -> str:
    """Those that a repeat may have changed."""
    return json.dumps(op.get("legs") or [op["args"][0].get(it) for it in ("amount", "reference", "details")])


def order_of(op: dict) -> tuple:
    """What names a payment or a return."""
    return op["kernel"], *(op["args"][0].get(it) for it in ("account", "id", "payment", "part"))


def is_called_too_far(op: dict) -> bool:
    return "a deadline is at most an hour away" in error(op).get("message", "")


def span_of(line: dict) -> list[int]:
    """The earliest and the latest time that a line can first have had."""
    return line.get("between") or [line["at"], line["at"]]


def least_sums(lines: list[dict], sign: int = 1) -> Iterator[tuple[dict, int]]:
    """Each line with the sum so far, times `sign`. Recovered lines go by time, with rises first in a tie."""

    def turn(line: dict) -> tuple[int, bool]:
        is_fall = sign * line["amount"] < 0
        return span_of(line)[is_fall], is_fall

    total = 0
    for is_recovered, run in itertools.groupby(lines, lambda it: it["balance"] is None):
        for line in sorted(run, key=turn) if is_recovered else run:
            total += sign * line["amount"]
            yield line, total


def balances_at(lines: list[dict], time: int) -> tuple[int, int]:
    """The least and the most that an account can have had. They differ only if a line's time is a guess."""
    least = most = 0
    for line in lines:
        since, until = span_of(line)
        if line["balance"] is not None:
            least, most = (line["balance"],) * 2 if until <= time else (least, most)
        elif since <= time:
            amounts = [line["amount"]] if until <= time else [0, line["amount"]]
            least, most = least + min(amounts), most + max(amounts)
    return least, most


def grouped(lines: list[dict], field: str) -> Iterable[list[dict]]:
    groups = defaultdict(list)
    for line in lines:
        groups[line.get(field)].append(line)
    return groups.values()


class Judge:
    def __init__(self, events: list[dict]) -> None:
        self.tested, self.broken, self.zero = Counter(), defaultdict(list), events[0]["t0"]
        self.ops, self.faults, self.losses, states = (
            [it for it in events if it["e"] == kind] for kind in ("op", "fault", "loss", "state")
        )
        self.by_method, self.head = defaultdict(list), next(it for it in events if it["e"] == "head")
        self.loads, self.payrolls = [it for it in events if it["e"] == "load"], defaultdict(list)
        for it in (it for it in events if it["e"] == "payroll"):
            self.payrolls[it["name"]].append(it)
        self.amounts = [(op["t0"], amount_of(op)) for op in self.ops]
        for op in self.ops:
            if op.get("body"):
                self.by_method[op["method"]].append(op)
        for fault in self.faults:
            self.claim("kernels and parties come back unaided", "complaint" not in fault, fault)
        self.lines = defaultdict(list)
        for name, bank in states[0]["banks"].items() if states else []:
            for line in bank["lines"]:
                if line["id"]:
                    self.lines[line["id"]].append(line | {"ledger": name})
        self.calls()
        if self.claim(
            "the final state can be read",
            states,
            events[-1] if not states else [it for it in events if it["e"] == "no state"],
        ):
            self.state = states[0]
            for part in (
                self.counts,
                self.books,
                self.overdrafts,
                self.recovered_lines,
                self.answers,
                self.items,
                self.queues,
                self.requests,
                self.returns,
                self.controls,
                self.statements,
                self.windows,
                self.followers,
                self.rest,
            ):
                part()
            for part in (
                claims.terms,
                claims.offers,
                claims.reasons,
                claims.cores,
                claims.payrolls,
                claims.loads,
            ):
                part(self)

    def claim(self, name: str, holds: Any, *evidence: Any, limit: Any = None) -> Any:
        self.tested[name] += 1
        if not holds:
            self.broken[name + (f" [{limit}]" if limit else "")].append(" | ".join(map(self.brief, evidence)))
        return holds

    def brief(self, it: Any) -> str:
        if isinstance(it, dict) and it.get("e") == "op":
            span = f"{it['t0'] - self.zero:.2f}-{it.get('t1', math.inf) - self.zero:.2f}"
            return re.sub(
                r'\{"\$ref": "[^"]*"\}',
                "REF",
                f"{span} {it['kernel']}.{it['vat']}.{it['method']}{json.dumps(it['args'])[:330]}"
                f" -> {json.dumps(it.get('body'))[:500]}",
            )
        return str(it)[:1500]

    def lost(self, kernel: str, t0: float, t1: float) -> list[dict]:
        """The restores of a kernel that may lack what it did between two moments."""
        return [it for it in self.losses if it["kernel"] == kernel and it["since"] <= t1 and t0 <= it["t0"]]

    def same_backups(self, kernel: str) -> list[tuple[dict, float, float]]:
        """Its restores that kept their incarnation, with about when each began and had recovered."""
        return [
            (it, self.wall_ms(it["t0"]) - 1000, self.wall_ms(it.get("t1", math.inf)) + 1000)
            for it in self.faults
            if (it["kind"], it["kernels"]) == ("same_backup", [kernel])
        ]

    def joint(self, op: dict) -> str | None:
        """Whether an escrow and a ledger may both have lost this, with no recovery between."""
        hubs, banks = (
            [it for name in self.state[kind] for it in self.lost(name, op["t0"], op["t1"] + 30)]
            for kind in ("hubs", "banks")
        )
        if any(
            a is not b and a["t0"] <= b.get("t1", math.inf) and b["t0"] <= a.get("t1", math.inf)
            for a in hubs
            for b in banks
        ):
            return "an escrow and a ledger were lost together"

    def forgotten(self, op: dict, by: float = math.inf) -> bool:
        """Whether a restore before that moment may have made the call's kernel forget it."""
        losses = self.lost(op["kernel"], op["t0"], op.get("t1", math.inf))
        return any(it["t0"] <= by for it in losses)

    def wall_ms(self, moment: float) -> float:
        return self.head["wall"] + 1000 * (moment - self.head["t0"])

    def skewed(self, t1: float, *kernels: str) -> bool:
        return any(
            it["kind"] == "clock" and it["t0"] < t1 and (not kernels or it["kernels"][0] in kernels)
            for it in self.faults
        )

    def calls(self) -> None:
        first = {}
        for op in self.ops:
            healed = max(
                [op["t0"], *(it.get("t1", 0) for it in self.faults if it["t0"] < op.get("t1", math.inf))]
            )
            if op["method"] != "follow" or "t1" in op:
                self.claim(
                    "a call is answered within 60 s of the last fault",
                    op.get("body") and op["t1"] <= healed + 60,
                    op,
                    op["tries"][-2:],
                )
            for t0, t1, code, _ in op["tries"]:
                if code in ("Busy", "OutboxFull", "QueueFull"):
                    self.claim("only a fault turns a call away", self.may_lack_room(t0, t1), op, code)
            if error(op):
                self.claim(
                    "an error has its fields", {"code", "effect", "message", "retry"} <= set(error(op)), op
                )
            if data(op).get("repeat"):
                self.claim(
                    "an error that asks for a repeat is in doubt", error(op)["effect"] == "in_doubt", op
                )
            if op.get("body") and (earlier := first.setdefault(op["key"], op)) is not op:
                first[op["key"]] = self.repeat(earlier, op)
            if (
                error(op)
                and op["method"]
                in ("pay", "accept", "decline", "cancel", "request", "return_payment", "settle")
                and op.get("barred") != "revoked"
            ):
                is_told = "repeat" in data(op) or "outcome" in data(op)
                self.claim("an error says whether to repeat", is_told or self.is_too_far(op), op)

    def is_too_far(self, op: dict) -> bool:
        """Whether a new order was refused for a deadline that was over an hour away by its bank's clock."""
        if op["vat"] != "core" or not is_called_too_far(op):
            return False
        jumps = (it for it in self.faults if (it["kind"], it["kernels"]) == ("clock", [op["kernel"]]))
        lead_ms = min(
            (min(it["ms"]) for it in jumps if it["t0"] <= op["t1"] and op["t0"] <= it.get("t1", math.inf)),
            default=0,
        )
        # A repeat gives the first end, whatever its deadline.
        calls = [it for it in self.ops if it["method"] == op["method"] and it["vat"] == "core"]
        taken = [it for it in calls if order_of(it) == order_of(op) and not is_called_too_far(it)]
        earlier = [it for it in taken if it.get("t1", math.inf) < op["t0"]]
        was_paid_unanswered = earlier == taken and self.is_paid(op["args"][0])
        is_repeat = was_paid_unanswered or any(map(result, earlier))
        return op["args"][0]["deadline"] > op["wall"] + lead_ms + HOUR_MS and not is_repeat

    def is_paid(self, terms: dict) -> bool:
        """Of a payment, or of a return's part."""
        if "id" in terms:
            return bool(self.legs(terms["id"]))
        start, end = f"return~{terms['payment']}~", f"~{terms.get('part', 1)}"
        return any(id.startswith(start) and id.endswith(end) for id in self.lines)

    def repeat(self, earlier: dict, op: dict) -> dict:
        """Judges two answers under one key, and returns the one with which any later must agree."""
        older, later = sorted((earlier, op), key=lambda it: it["t1"])
        if "restored" in later["body"]:
            own = (it for it in self.faults if it["kernels"] == [op["kernel"]] and it["t0"] <= later["t1"])
            has_cause = self.lost(op["kernel"], 0, later["t1"]) or any(
                it["kind"] == "same_backup" for it in own
            )
            self.claim("only a restored kernel names a restore", has_cause, later)
        is_same = earlier["body"] | {"restored": None} == op["body"] | {"restored": None}
        may_be_anew = self.forgotten(older, by=later["t1"])
        if is_same or not may_be_anew:
            self.claim("a key has one outcome", is_same, earlier, op)
            return later if may_be_anew else earlier
        # A client must be able to tell from the answer alone that its first try may have had another.
        span = later["body"].get("restored")
        began, ended = self.wall_ms(older["t0"]), self.wall_ms(older["t1"])
        is_within = span and span["from"] <= ended + 5 and began <= span["at"] + 5
        is_named = is_within or (span and self.skewed(later["t1"], op["kernel"]))
        self.claim("an answer to a forgotten key names the restore", is_named, earlier, op)
        return later

    def may_lack_room(self, t0: float, t1: float) -> bool:
        """With the usual limits, this load fills no queue until a fault does."""
        return self.head["tight"] or any(
            it["t0"] <= t1 and t0 <= it.get("t1", math.inf) + 60 for it in self.faults
        )

    def may_pass_the_limit(self, op: dict) -> bool:
        """No mandate can have moved or held more than all that had been asked for."""
        return self.head["limit"] < sum(amount for t0, amount in self.amounts if t0 <= op["t1"])

    def counts(self) -> None:
        for name, count in self.state["bumps"].items():
            ops = [op for op in self.by_method["bump"] if op["kernel"] == name]
            ran = [op for op in ops if error(op).get("effect") != "did_not_run"]
            kept = [result(op) or 0 for op in ran if not self.forgotten(op)]
            is_exact = (
                len(set(kept)) == len(kept) and all(1 <= it <= count for it in kept) and count <= len(ran)
            )
            # Each step of the count was told to some call, but for those that were left in doubt.
            told = [result(op) for op in ran]
            is_exact &= len(set(range(1, count + 1)) - set(told)) <= told.count(None)
            self.claim(
                "a call runs once, unless it is told that it did not", is_exact, name, count, sorted(kept)
            )

    def legs(self, id: str) -> list[list]:
        return sorted([it["ledger"], it["account"], it["amount"]] for it in self.lines.get(id, []))

    def books(self) -> None:
        names = {it["name"]: name for name, it in self.state["hubs"].items()}
        for name, bank in self.state["banks"].items():
            balances, nets = Counter(), Counter()
            for number, line in enumerate(bank["lines"], 1):
                balances[line["account"]] += line["amount"]
                nets[names.get(line.get("escrow"))] += line["amount"]
                self.claim(
                    "a statement has no gap, and adds up",
                    line["number"] == number and line["balance"] in (None, balances[line["account"]]),
                    name,
                    line,
                )
            for it in bank["balances"]:
                self.claim(
                    "a statement has no gap, and adds up", it["balance"] == balances[it["account"]], name, it
                )
                self.claim(
                    "no account is overdrawn",
                    it["balance"] >= 0,
                    name,
                    it,
                    limit=bank["conflicts"] and "listed as a conflict",
                )
                self.claim(
                    "nothing stays on hold",
                    not (it["held"] or it["incoming"] or bank["holds"]),
                    name,
                    it,
                    bank["holds"][:2],
                )
            for it in bank["mandates"]:
                self.claim(
                    "a mandate's net is the sum of its legs", it["net"] == nets[it["name"]], name, it, nets
                )
                self.claim("a mandate stays within its limit", abs(it["net"]) <= self.head["limit"], name, it)
        asked = {
            op["args"][0]["id"]
            for method in ("pay", "settle", "request", "submit_file")
            for op in self.ops
            if op["method"] == method
        }
        for id, lines in self.lines.items():
            self.claim("an ID is paid once", len({it["leg"] for it in lines}) == len(lines), lines)
            self.claim(
                "a settlement is whole",
                sum(it["amount"] for it in lines) == 0 and len(lines) >= lines[0]["legs"],
                lines,
            )
            self.claim(
                "money moves only when asked",
                id.startswith("return~")
                or id.rpartition("/")[0] in self.payrolls
                or re.sub(r"^request~\w+~|/\d+$", "", id) in asked,
                lines,
            )

    def overdrafts(self) -> None:
        limit = self.joint({"t0": 0, "t1": math.inf})
        for name, bank in self.state["banks"].items():
            for lines in grouped(bank["lines"], "account"):
                for line, balance in least_sums(lines):
                    self.claim("M16: no account is overdrawn", balance >= 0, name, line, balance, limit=limit)
            for lines in grouped([it for it in bank["lines"] if it["id"]], "escrow"):
                for line, net in itertools.chain(least_sums(lines), least_sums(lines, -1)):
                    is_within = net >= -self.head["limit"]
                    self.claim("M23: a mandate stays within its limit", is_within, name, line, limit=limit)
        for op in self.by_method["balance"]:
            # While it recovers, a root shows what it has so far, and a reader nothing.
            is_partial = op["vat"] == "ledger" and self.is_recovering(op)
            if (it := result(op)) and not is_partial:
                self.claim("no account is overdrawn", 0 <= it["held"] <= it["balance"], op, limit=limit)

    def is_recovering(self, op: dict) -> bool:
        own = (it for it in self.losses if it["kernel"] == op["kernel"])
        return any(it["t0"] <= op["t1"] and op["t0"] <= it.get("t1", math.inf) for it in own)

    def recovered_lines(self) -> None:
        for name, bank in self.state["banks"].items():
            gaps = [
                (self.wall_ms(it["since"]) - 1000, self.wall_ms(it.get("t1", math.inf)) + 1000)
                for it in self.lost(name, 0, math.inf)
            ]
            gaps += [(start, end) for _, start, end in self.same_backups(name)]
            is_skewed = self.skewed(math.inf, name)
            for line in (it for it in bank["lines"] if it["balance"] is None or "between" in it):
                since, until = span_of(line)
                has_cause = any(is_skewed or (start <= until and since <= end) for start, end in gaps)
                self.claim("only a recovery leaves a line's balance or time unknown", has_cause, name, line)
            last = {(it["id"], it.get("leg"), it["account"]): it for it in bank["lines"]}
            for op in self.by_method["follow"]:
                is_its = (op["kernel"], op["vat"]) == (name, "feed") and result(op)
                for shown in result(op)["rows"] if is_its else []:
                    line = last.get((shown["id"], shown.get("leg"), shown["account"]))
                    if line and "between" not in shown and not self.may_be_opened_anew(name, shown):
                        since, until = span_of(line)
                        self.claim(
                            "a line keeps its time, or has it within its span",
                            since <= shown["at"] <= until,
                            shown,
                            line,
                            limit=self.joint(op) or (is_skewed and "restored after its clock was wrong"),
                        )

    def may_be_opened_anew(self, bank: str, line: dict) -> bool:
        """An opening that was never answered can be lost, and made again by a repeat."""
        own = (it for it in self.loads if it["kernel"] == bank and not line["id"])
        return any(
            it["rows"][0]["account"] <= line["account"] <= it["rows"][-1]["account"]
            and any(loss["t0"] <= it["t1"] for loss in self.lost(bank, it["t0"], it["t1"]))
            for it in own
        )

    def items(self) -> None:
        """The load's files have the default timeout."""
        for name, hub in self.state["hubs"].items():
            for it in hub["outcomes"]:
                file = re.fullmatch(r"([^~]+)/\d+", it["id"])
                if file and file[1] not in self.payrolls and it.get("code") == "timed_out":
                    by_steady_clock = 1000 * (self.state["t0"] - self.first_asked[file[1]])
                    waited_ms = by_steady_clock if self.skewed(math.inf, name) else it["at"] - it["submitted"]
                    self.claim("no item of a file times out early", waited_ms + 5 >= 60_000, name, it)

    def told(self) -> Iterator[tuple]:
        """Each answer that gives an outcome: the request, the ID, the outcome, and its legs."""
        for method in "pay", "payment", "cancel", "accept", "decline", "return_payment":
            for op in self.by_method[method]:
                if it := result(op):
                    yield (
                        op,
                        it["id"],
                        it["outcome"],
                        [
                            [op["kernel"], it["account"], -it["amount"]],
                            [it["payee"]["ledger"], it["payee"]["account"], it["amount"]],
                        ],
                    )
        for op in self.by_method["follow"]:
            for it in (row["payment"] for row in (result(op) or {"rows": []})["rows"] if "payment" in row):
                began = min((self.first_asked.get(it["id"].split("~")[-1], op["t0"]), op["t0"]))
                yield op | {"t0": began, "body": {"result": it}}, it["id"], it["outcome"], None
        for op in self.by_method["settle"] + self.by_method["status"]:
            if it := result(op) or ("outcome" in data(op) and data(op)):
                yield op, it["id"], it["outcome"], op.get("legs") if result(op) else None

    def answers(self) -> None:
        self.first_asked, by_id = {}, defaultdict(list)
        for op in self.ops:
            if op["method"] == "submit_file":
                self.first_asked.setdefault(op["args"][0]["id"], op["t0"])
            if op["method"] in ("pay", "settle", "request"):
                self.first_asked.setdefault(op["args"][0]["id"], op["t0"])
                by_id[op["args"][0]["id"]].append(op)
        enders = {op["args"][1] for op in self.ops if op["method"] in ("cancel", "decline")}
        for op, id, outcome, legs in self.told():
            paid, code = self.legs(id), (result(op) or {}).get("code")
            limit = self.joint(op | {"t0": self.first_asked.get(id, op["t0"])})
            if outcome == "committed":
                # Once every ledger has applied it, every one must have lost it too.
                is_kept = (
                    not paid
                    and legs
                    and (result(op) or {}).get("applied")
                    and not all(self.lost(it[0], self.first_asked[id], op["t1"]) for it in legs)
                )
                if (
                    self.claim(
                        "what was called committed is paid",
                        paid,
                        op,
                        limit=not paid and not is_kept and limit,
                    )
                    and legs
                ):
                    self.claim(
                        "committed is said only of the legs that were paid",
                        sorted(legs) == paid,
                        op,
                        paid,
                        limit=limit,
                    )
            elif outcome == "refunded":
                self.claim(
                    "what was called refunded is never paid",
                    not paid,
                    op,
                    self.lines.get(id),
                    limit=paid and limit,
                )
                if code in ("cancelled", "request_declined"):
                    self.claim("only what someone cancelled or declined is called so", id in enders, op)
                if code == "over_limit":
                    self.claim("only a limit that is in reach is passed", self.may_pass_the_limit(op), op)
                if code == "expired" and not self.skewed(op["t1"]):
                    self.claim(
                        "nothing expires early",
                        op["wall"] + 1000 * (op["t1"] - op["t0"]) + 5 >= result(op)["deadline"],
                        op,
                    )
                if code == "timed_out" and op["method"] == "settle" and not op.get("early"):
                    self.claim(
                        "nothing times out early",
                        op["t1"] - self.first_asked[id] >= op["args"][0].get("timeout_ms", 60_000) / 1000,
                        op,
                    )
            self.claim("only what the escrow will never take is refused", outcome != "refused", op)
            if op["method"] == "pay" and "queue" not in op["args"][0] and outcome == "committed":
                self.claim(
                    "committed is said only of the legs that were paid",
                    result(op)["amount"] == op["args"][0]["amount"],
                    op,
                )
        for id, ops in by_id.items():
            if ops[0]["method"] != "request" and all(error(op).get("effect") == "did_not_run" for op in ops):
                lost = any(self.lost(op["kernel"], op["t0"], op["t1"]) for op in ops)
                self.claim(
                    "what did not run paid nothing",
                    not self.legs(id),
                    *ops,
                    limit=lost and "its kernel was restored",
                )
            for op in (op for op in ops if op["method"] == "pay"):
                if op["args"][0].get("name") == "Someone Else":
                    self.claim("a wrong name pays nothing", not self.legs(id), op)
                elif "name" in op["args"][0]:
                    self.claim("a right name matches", data(op).get("code") != "name_mismatch", op)
                if data(op).get("code") == "paid_before":
                    self.claim("`paid_before` is true", self.legs(id), op, limit=self.joint(op))
                if str(op["args"][0]["to"]).startswith("a"):
                    self.claim(
                        "an alias that was set is known",
                        data(op).get("code") not in ("no_alias", "no_bank"),
                        op,
                    )
            if len({terms_of(op) for op in ops}) == 1:
                for op in (op for op in ops if op.get("body")):
                    is_denied = data(op).get("code") in (
                        "id_used",
                        "paid_before",
                    ) or "other ledgers" in error(op).get("message", "")
                    self.claim(
                        "a true repeat is not called another payment", not is_denied, op, self.lines.get(id)
                    )
        for name, hub in self.state["hubs"].items():
            self.claim(
                "outcomes lists each settlement once",
                len({it["id"] for it in hub["outcomes"]}) == len(hub["outcomes"]),
                name,
                [it for it in Counter(it["id"] for it in hub["outcomes"]).items() if it[1] > 1][:5],
            )
            for it in hub["outcomes"]:
                elsewhere = "settled_by" in it or it["outcome"] == "refunded"
                limit = elsewhere and self.joint(
                    {
                        "t0": (
                            t := self.first_asked.get(
                                re.sub(r"^request~\w+~|^return~|~.*|/\d+$", "", it["id"]), 0
                            )
                        ),
                        "t1": t + 30,
                    }
                )
                self.claim(
                    "an escrow's outcomes match the lines",
                    (it["outcome"] == "committed") == bool(self.legs(it["id"])),
                    name,
                    it,
                    self.lines.get(it["id"]),
                    limit=limit,
                )
            listed = {it["id"] for it in hub["outcomes"] if it["outcome"] == "committed" and it["legs"]}
            for id in (id for id, lines in self.lines.items() if lines[0]["escrow"] == hub["name"]):
                self.claim("an escrow's outcomes match the lines", id in listed, name, self.lines[id])
            for op in (op for op in self.by_method["submit_file"] if op["kernel"] == name and result(op)):
                file = hub["files"][op["args"][0]["id"]]
                paid = sum(
                    f"{op['args'][0]['id']}/{place}" in self.lines
                    for place in range(len(op["args"][0]["items"]))
                )
                limit = (
                    not file and self.lost(name, op["t0"], op["t1"]) and "sent after the backup"
                ) or self.joint(op)
                self.claim(
                    "every item of a file gets its outcome",
                    file and file["done"] and (file["committed"], file["refused"]) == (paid, 0),
                    op,
                    file,
                    paid,
                    limit=limit,
                )

    def queues(self) -> None:
        stories, refunded = (
            defaultdict(list),
            {id for _, id, outcome, _ in self.told() if outcome == "refunded"},
        )
        for op in self.by_method["pay"]:
            if op.get("story") == "ordered" and result(op):
                stories[op["kernel"], op["args"][0]["account"]].append(op)
        for (name, account), ops in stories.items():
            lines = [it for it in self.state["banks"][name]["lines"] if it["account"] == account and it["id"]]
            if len(ops) == 5 and any(it["amount"] == 30 for it in lines):
                due = [
                    op["args"][0]["id"]
                    for op in sorted(ops, key=lambda op: -op["args"][0]["queue"]["priority"])
                ]
                paid = [it["id"] for it in lines if it["amount"] < 0]
                kept = set(paid) | {it["id"] for it in self.state["banks"][name]["queues"][str(account)]}
                lost = self.lost(name, ops[0]["t0"], ops[-1]["t1"])
                due = [id for id in due if id not in refunded]
                if self.claim(
                    "a queued payment is kept until it ends",
                    kept == set(due),
                    name,
                    account,
                    due,
                    kept,
                    limit=lost and "queued after the backup",
                ):
                    self.claim(
                        "a queue is paid by priority and age",
                        set(paid) == set(due[:3]),
                        name,
                        account,
                        f"due {due}",
                        f"paid {paid}",
                        ops[-1],
                    )

    def requests(self) -> None:
        declined = {op["args"][1] for op in self.ops if op["method"] == "decline"}
        for op in self.by_method["request"]:
            if it := result(op):
                paid = self.legs(id := f"request~{op['kernel']}~{it['terms']['id']}")
                if it["state"] != "open" or op.get("last"):
                    same = [op["kernel"], it["terms"]["account"], it["terms"]["amount"]] in paid
                    self.claim(
                        "a request's state is true",
                        (it["state"] == "paid") == same,
                        op,
                        paid,
                        limit=self.joint(op | {"t0": self.first_asked[it["terms"]["id"]]}),
                    )
                if it["state"] == "declined":
                    self.claim("only what someone cancelled or declined is called so", id in declined, op)
        for op in self.by_method["cancel"] + self.by_method["decline"]:
            if (result(op) or {}).get("outcome") == "refunded":
                self.claim(
                    "nothing is paid after `cancel` or `decline` has answered, through any restore",
                    not self.legs(op["args"][1]),
                    op,
                    self.lines.get(op["args"][1]),
                )

    def returns(self) -> None:
        returned = Counter()
        for id, lines in self.lines.items():
            if id.startswith("return~"):
                returned[id.split("~")[1]] += sum(it["amount"] for it in lines if it["amount"] > 0)
        for id, amount in returned.items():
            paid = sum(it["amount"] for it in self.lines.get(id, []) if it["amount"] > 0)
            limit = self.joint({"t0": self.first_asked[id], "t1": self.first_asked[id]})
            self.claim(
                "returns never pass their payment",
                amount <= paid,
                id,
                f"returned {amount} of {paid}",
                limit=(not paid or amount == paid + 1) and limit,
            )

    def controls(self) -> None:
        limited = Counter()
        for op in (op for op in self.ops if op.get("body")):
            if "barred" in op:
                names = {
                    "frozen": "a frozen account pays nothing",
                    "unnamed": "a removed alias gets nothing",
                    "screened": "a screen takes only what was agreed",
                }
                names |= {
                    "revoked": "a revoked teller pays nothing",
                    "late": "nothing commits after its timeout",
                }
                self.claim(names[op["barred"]], not self.legs(op["args"][0]["id"]), op)
            if "free" in op:
                self.claim("an unfrozen account pays", (result(op) or {}).get("code") != op["free"], op)
            if "payee" in op and not data(op).get("repeat") and data(op).get("code") != "not_allowed":
                self.claim(
                    "an alias that was set is known",
                    result(op) and result(op)["payee"]["account"] == op["payee"],
                    op,
                )
            if "revoked" in op:
                self.claim("a revoked reader reads nothing", error(op), op, op["revoked"])
        for name, account, id in {
            (op["kernel"], op["args"][0]["account"], op["args"][0]["id"])
            for op in self.ops
            if op.get("story") == "limited"
        }:
            limited[name, account] += 60 * bool(self.legs(id))
        for account, paid in limited.items():
            self.claim("an account keeps to its day's limit", paid <= 100, account, paid)
        for op in self.by_method["controls"]:
            if (it := result(op)) and not self.is_recovering(op):
                (account,), name = op["args"], op["kernel"]
                own = [it for it in self.state["banks"][name]["lines"] if it["account"] == account]
                answered = [
                    it
                    for it in self.by_method["pay"]
                    if it.get("story") == "limited"
                    and (it["kernel"], it["args"][0]["account"]) == (name, account)
                    and it["t1"] <= op["t0"]
                    and (result(it) or {}).get("outcome") == "committed"
                ]
                most = -sum(min(it["amount"], 0) for it in own)
                is_right = 60 * len(answered) <= it["paid_today"] <= most
                limit = self.joint({"t0": 0, "t1": op["t1"]})
                self.claim("`paid_today` is what was paid today", is_right, op, own, limit=limit)
                has_cause = not it.get("doubtful") or self.lost(name, 0, math.inf)
                self.claim("only a restore makes a payment doubtful", has_cause, op)

    def has_lost_a_time(self, op: dict) -> bool:
        """Whether a restore that kept its incarnation gave a line a span that has this call's time."""
        (account, time), name = op["args"], op["kernel"]
        lines = self.state["banks"][name]["lines"]
        spans = [it["between"] for it in lines if it["account"] == account and "between" in it]
        for fault, start, end in self.same_backups(name):
            is_shown = any(
                since <= time < until and start <= until and since <= end for since, until in spans
            )
            # A later restore may have dated that line again.
            may_be_gone = self.lost(name, op["t0"], op["t1"]) and start <= time <= end
            if fault["t0"] <= op["t1"] and (is_shown or may_be_gone):
                return True
        return False

    def statements(self) -> None:
        keys = "number", "amount", "balance", "id"
        for name, bank in self.state["banks"].items():
            for account, rows in bank["statements"].items():
                lines = [[it[key] for key in keys] for it in bank["lines"] if it["account"] == int(account)]
                self.claim(
                    "a bank's statement has every line",
                    [[it[key] for key in keys] for it in rows] == lines,
                    name,
                    account,
                )
        for op in self.by_method["balance_at"]:
            (account, time), name = op["args"], op["kernel"]
            was_lost = self.lost(name, 0, math.inf)
            if data(op).get("code") == "time_unknown":
                has_cause = any(
                    it["t0"] <= op["t1"] and time <= self.wall_ms(it.get("t1", math.inf)) for it in was_lost
                )
                self.claim(
                    "only a restore makes a past balance unknown",
                    has_cause or self.has_lost_a_time(op) or (was_lost and self.skewed(op["t1"], name)),
                    op,
                )
            if "result" in op["body"]:
                lines = [it for it in self.state["banks"][name]["lines"] if it["account"] == account]
                least, most = balances_at(lines, time)
                limit = self.joint(op | {"t0": op["t0"] - 60}) or (
                    was_lost and self.skewed(math.inf, name) and "restored after its clock was wrong"
                )
                self.claim(
                    "`balance_at` is the balance after the last line up to then",
                    max(least, 0) <= result(op) <= most,
                    op,
                    (least, most),
                    limit=limit,
                )

    def windows(self) -> None:
        places, has_joint = defaultdict(list), self.joint({"t0": 0, "t1": math.inf})
        for name, hub in self.state["hubs"].items():
            # Each of the hubs that are linked answers for them all.
            scheme = self.state["hubs"] if self.head.get("linked") else {name: hub}
            escrows, places = (
                {it["name"] for it in scheme.values()},
                defaultdict(list) if len(scheme) > 1 else places,
            )
            was_lost = any(self.lost(it, 0, math.inf) for it in scheme)
            limit = was_lost and (
                has_joint or (self.skewed(math.inf, *scheme) and "restored after its clock was wrong")
            )
            if not self.claim(
                "a hub answers once its escrow has recovered",
                "unavailable" not in hub,
                name,
                hub.get("unavailable"),
                limit=limit,
            ):
                continue
            for window in hub["windows"]:
                nets = {it["ledger"]: it["net"] for it in window["positions"]}
                self.claim("positions sum to zero", sum(nets.values()) == 0, name, window["number"], nets)
                for ledger, rows in window["payments"].items():
                    total = sum(it["amount"] for it in rows)
                    self.claim(
                        "a position is the sum of its window's payments",
                        total == nets.get(ledger, 0),
                        name,
                        window["number"],
                        ledger,
                        total,
                        nets,
                        limit=limit,
                    )
                    for it in rows:
                        places[it["id"], ledger].append((name, window["number"], it["amount"]))
            for ledger, bank in self.state["banks"].items():
                netted = sum(
                    it["net"]
                    for window in hub["windows"]
                    for it in window["positions"]
                    if it["ledger"] == ledger
                )
                moved = sum(it["amount"] for it in bank["lines"] if it.get("escrow") in escrows)
                self.claim(
                    "all windows add up to what has moved", netted == moved, name, ledger, netted, moved
                )
            for id, lines in self.lines.items():
                if lines[0]["escrow"] in escrows:
                    found = [places[id, ledger] for ledger in {it["ledger"] for it in lines}]
                    self.claim(
                        "a payment is in one window, with all its legs",
                        all(len(it) == 1 for it in found) and len({it[0][:2] for it in found}) == 1,
                        id,
                        found,
                    )
            for op in (
                op
                for op in self.by_method["close_window"] + self.by_method["window"]
                if op["kernel"] == name and op["vat"] == "hub"
            ):
                if (it := result(op)) and it["closed"]:
                    last = hub["windows"][it["number"] - 1] if it["number"] <= len(hub["windows"]) else {}
                    self.claim(
                        "a closed window keeps its positions",
                        all(it[key] == last.get(key) for key in it),
                        op,
                        last.get("positions"),
                    )
            for op in (op for op in self.by_method["window_of"] if op["kernel"] == name and result(op)):
                found = {
                    it[1]
                    for ledger in self.state["banks"]
                    for it in places.get((op["args"][0], ledger), [])
                    if it[0] == name
                }
                self.claim(
                    "a closed window keeps its payments", found == {result(op)}, op, found, limit=limit
                )

    def followers(self) -> None:
        for name, bank in self.state["banks"].items():
            stored, notices, ops = (
                [],
                set(),
                [op for op in self.ops if op["kernel"] == name and op.get("body")],
            )
            for op in (op for op in ops if op["vat"] == "feed" and op["method"] != "balance"):
                if "last_shared" in data(op):
                    stored = [it for it in stored if it["number"] <= data(op)["last_shared"]]
                stored += (result(op) or {"rows": []})["rows"]
                last = op
            self.claim(
                "a follower stores each line once",
                stored == bank["lines"],
                name,
                len(stored),
                len(bank["lines"]),
                last,
            )
            for op in (op for op in ops if (op["vat"], op["method"]) == ("bank", "follow") and result(op)):
                notices |= {
                    it["payment"]["id"]
                    for it in result(op)["rows"]
                    if it.get("payment", {}).get("outcome") in ("committed", "refunded", "refused")
                }
            for op in (
                op
                for op in ops
                if op["method"] == "pay"
                and "story" not in op
                and (result(op) or {}).get("outcome") == "queued"
            ):
                limit = (
                    self.lost(name, self.first_asked[result(op)["id"]], op["t1"])
                    and "queued after the backup"
                )
                self.claim(
                    "each queued payment ends, with a notice", result(op)["id"] in notices, op, limit=limit
                )

    def rest(self) -> None:
        self.claim("all that was begun ends", self.state["quiet"])
        for name, it in self.state["kernels"].items():
            self.claim("no copy exits by itself", all(it["running"]), name)
            self.claim("`audit` finds no difference", it["audit"][0] == 0, name, it["audit"])
            self.claim(
                "no alarm outlasts its cause",
                it["check"][0] < 2,
                name,
                it["check"],
                limit=self.state["banks"].get(name, {}).get("conflicts") and "listed as a conflict",
            )


def report(events: list[dict]) -> tuple[bool, str]:
    judge = Judge(events)
    for name, count in sorted(judge.tested.items()):
        if not any(it.startswith(name) for it in judge.broken):
            print(f"held   {name}: {count}")
    for name, failures in sorted(judge.broken.items()):
        print(
            f"BROKEN {name}: {len(failures)} of {judge.tested[name.split(' [')[0]]}",
            *failures[: 1 if "[" in name else 3],
            sep="\n         ",
        )
    print("faults:", dict(Counter(it["kind"] for it in judge.faults)))
    return (
        bool(judge.broken),
        f"{len(judge.ops)} requests, {len(judge.faults)} faults, {len(judge.losses)} restores, "
        f"{len(judge.broken)} claims broken",
    )


if __name__ == "__main__":
    is_broken, finding = report(read(sys.argv[1]))
    print(finding)
    sys.exit(is_broken)
