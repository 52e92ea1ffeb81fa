"""Forges true records in many ways, and exits with 1 unless each breaks the claim that it aims at."""

import json
import pathlib
import sys
from collections.abc import Callable
from typing import Any

from judge import Judge, data, order_of, read, result


class Record:
    def __init__(self, text: str) -> None:
        self.events = json.loads(text)
        self.state = next(it for it in self.events if it["e"] == "state")

    def op(self, method: str, test: Callable[[dict], Any] = result) -> dict:
        return next(it for it in self.events if it.get("method") == method and it.get("body") and test(it))

    def ended(self, method: str, outcome: str, **fields: Any) -> dict:
        return self.op(
            method, lambda it: {"outcome": outcome, **fields}.items() <= (result(it) or {}).items()
        )

    def lines(self, bank: str = "north") -> list[dict]:
        return self.state["banks"][bank]["lines"]

    def row(self, direction: str, event: str, **fields: Any) -> dict:
        """Of a core's feed, for a payment with details."""
        pages = (result(it) for it in self.events if (it.get("vat"), it.get("method")) == ("core", "follow"))
        rows = (row for page in pages if page for row in page["rows"] if "deadline" in row)
        wanted = {"direction": direction, "event": event, **fields}
        return next(it for it in rows if wanted.items() <= it.items())

    def sent(self, command: str) -> dict:
        """The longest file."""
        return max((it for it in self.events if it["e"] == command), key=lambda it: len(it["rows"]))

    def pay(self, id: str | None, **fields: Any) -> None:
        self.lines().append(self.lines()[-1] | {"id": id} | fields)

    def window(self) -> dict:
        return next(
            it
            for hub in self.state["hubs"].values()
            for it in hub["windows"]
            if it["closed"] and any(row["amount"] for row in it["payments"]["north"])
        )

    def swap_queue(self) -> None:
        bank, account, queue = next(
            (bank, int(n), it)
            for bank in self.state["banks"].values()
            for n, it in bank["queues"].items()
            if len(it) == 2
        )
        line = next(it for it in bank["lines"] if it["account"] == account and it["amount"] < 0)
        line["id"], queue[-1]["id"] = queue[-1]["id"], line["id"]

    def shown_lines(self) -> list[dict]:
        """North's, wherever the record has them."""
        pages = (result(it) for it in self.events if (it.get("kernel"), it.get("vat")) == ("north", "feed"))
        copies = [*self.state["banks"]["north"]["statements"].values(), *(it["rows"] for it in pages if it)]
        return [it for rows in (self.lines(), *copies) for it in rows]

    def restore(self) -> list[dict]:
        """As if north had at last been restored to its first backup, and had got each line back."""
        loss = {"e": "loss", "kernel": "north", "since": self.events[0]["t0"], "t0": self.state["t0"]}
        self.events.append(loss | {"t1": self.state["t0"]})
        for line in (it for it in self.shown_lines() if it["id"]):
            line["balance"] = None
        return [it for it in self.lines() if it["id"]]

    def borrow(self, amount: int, **fields: Any) -> None:
        """Two recovered lines, whose numbers hide that the debit came first."""
        line = self.restore()[-1] | fields
        self.lines().append(line | {"amount": amount, "at": line["at"] + 2})
        self.lines().append(line | {"amount": -amount, "at": line["at"] + 1})

    def time_out_an_item(self) -> None:
        rows = (it for hub in self.state["hubs"].values() for it in hub["outcomes"])
        next(it for it in rows if "/" in it["id"]).update(outcome="refunded", code="timed_out")

    def lose_a_count(self) -> None:
        """A restore of north excuses no other kernel, nor any call from before its backup."""
        self.restore()
        self.events[-1]["since"] = self.state["t0"]
        self.state["bumps"]["north"] -= 1

    def show_controls(self, **controls: int) -> None:
        read = {"vat": "ledger", "method": "controls", "args": [1], "key": "forged"}
        self.events.append(self.op("balance") | read | {"body": {"result": controls}})

    def count_twice(self) -> None:
        """A call that the restore may have taken is no excuse for a step that no one was told of."""
        self.restore()
        self.events.append(self.op("bump", at_north) | {"key": "forged"})
        self.state["bumps"]["north"] += 1

    def forget_a_key(self, language: str | None = None, **body: Any) -> None:
        self.restore()
        end = self.state["t0"]
        repeat = {"t0": end + 1, "t1": end + 2, "body": {"result": None} | body}
        repeat |= {"language": language} if language else {}
        self.events.append(self.op("pay", at_north) | repeat)

    def answer_anew(self) -> None:
        """A key that a restore took is used again with the same answer, and then gets another."""
        self.forget_a_key(**self.op("pay", at_north)["body"])
        again = self.events[-1]
        body = {"result": None, "restored": {"from": 0, "at": 10**14}}
        self.events.append(again | {"t0": again["t1"] + 1, "t1": again["t1"] + 2, "body": body})

    def strike(self, kind: str, op: dict, **fields: Any) -> None:
        """A fault at a call's kernel, for as long as that call took."""
        span = {"t0": op["t0"], "t1": op["t1"]}
        self.events.append({"e": "fault", "kind": kind, "kernels": [op["kernel"]], **span, **fields})

    def lose_a_time(self, off_ms: int = 0, **fields: Any) -> None:
        """A restore that keeps its incarnation gives a line a span, and a past balance is then unknown."""
        line = next(it for it in self.lines() if it["id"])
        head = next(it for it in self.events if it["e"] == "head")
        moment = head["t0"] + (line["at"] - head["wall"]) / 1000
        for copy in (it for it in self.shown_lines() if it["number"] == line["number"]):
            copy["between"] = [line["at"] - 1, line["at"] + 1]
        read = {"key": "forged", "args": [line["account"], line["at"] + off_ms], "t0": moment, "t1": moment}
        read["body"] = threw("a restore has lost the time", data={"code": "time_unknown", "repeat": False})
        self.events.append(op := self.op("balance_at", at_north) | read | fields)
        self.strike("same_backup", op | {"kernel": "north"})

    def refuse_a_deadline(self, lead_ms: int = -3_600_000, method: str = "pay", **changes: Any) -> None:
        """With no changes, that of a repeat."""
        paid = self.op(method, by_core("committed"))
        terms = paid["args"][0] | {"deadline": paid["wall"] + 500} | changes
        later = {"key": "forged", "args": [terms], "t0": paid["t1"] + 1, "t1": paid["t1"] + 2}
        self.events.append(
            op := paid | later | {"body": threw("with details, a deadline is at most an hour away")}
        )
        self.strike("clock", op, ms=[lead_ms])


def threw(message: str, **fields: Any) -> dict:
    return {"error": {"code": "Threw", "effect": "ran", "message": message, "retry": False, **fields}}


def restored(forge: Callable[[Record], None]) -> Callable[[Record], None]:
    return lambda r: (r.restore(), forge(r))


def at_north(op: dict) -> bool:
    return op["kernel"] == "north" and result(op) is not None


def barred(method: str, why: str) -> Callable[[Record], None]:
    return lambda r: r.pay(r.op(method, lambda it: it.get("barred") == why)["args"][0]["id"])


FORGERIES = [
    ("only a fault turns", lambda r: r.op("pay")["tries"].append([0, 0, "Busy", "did_not_run"])),
    ("only a limit that", lambda r: result(r.ended("pay", "refunded")).update(code="over_limit")),
    ("a call runs once", lambda r: r.state["bumps"].update(north=r.state["bumps"]["north"] + 1)),
    ("a call runs once", lambda r: r.op("bump").update(body={"error": {"effect": "did_not_run"}})),
    ("a call is answered", lambda r: r.op("pay").update(t1=1e9)),
    ("a key has one", lambda r: r.events.append(r.op("pay") | {"body": {"result": None}})),
    ("a statement has no gap", lambda r: r.lines().pop(400)),
    ("a settlement is whole", lambda r: r.lines().pop()),
    ("an ID is paid once", lambda r: r.lines().append(r.lines()[-1])),
    ("money moves only", lambda r: r.pay("unasked")),
    ("nothing stays on hold", lambda r: r.state["banks"]["north"]["balances"][0].update(held=1)),
    ("a mandate's net", lambda r: r.state["banks"]["north"]["mandates"][0].update(net=10**8)),
    ("what was called committed", lambda r: result(r.ended("pay", "refunded")).update(outcome="committed")),
    ("what was called refunded", lambda r: result(r.ended("settle", "committed")).update(outcome="refunded")),
    ("committed is said only", lambda r: result(r.ended("pay", "committed")).update(amount=10**6)),
    (
        "nothing times out early",
        lambda r: result(
            r.op("settle", lambda it: result(it) and it["args"][0].get("timeout_ms") == 8000)
        ).update(outcome="refunded", code="timed_out"),
    ),
    (
        "only what someone cancelled",
        lambda r: result(r.ended("pay", "refunded", code="insufficient_funds")).update(code="cancelled"),
    ),
    ("outcomes lists each", lambda r: (it := r.state["hubs"]["centre"]["outcomes"]).append(it[0])),
    (
        "every item of a file",
        lambda r: next(filter(None, r.state["hubs"]["centre"]["files"].values())).update(done=False),
    ),
    (
        "a wrong name",
        lambda r: r.pay(r.op("pay", lambda it: data(it).get("code") == "name_mismatch")["args"][0]["id"]),
    ),
    ("a queue is paid", Record.swap_queue),
    ("nothing is paid after", lambda r: r.pay(r.ended("cancel", "refunded")["args"][1])),
    (
        "returns never pass",
        lambda r: r.pay(result(r.ended("return_payment", "committed"))["id"] + "0", amount=10**6),
    ),
    (
        "a request's state",
        lambda r: result(r.op("request", lambda it: (result(it) or {}).get("state") == "expired")).update(
            state="paid"
        ),
    ),
    ("`balance_at`", lambda r: r.op("balance_at")["body"].update(result=-1)),
    ("`balance_at`", restored(lambda r: r.op("balance_at", at_north)["body"].update(result=10**7))),
    (
        "only a restore makes",
        lambda r: r.op("balance_at").update(body={"error": {"data": {"code": "time_unknown"}}}),
    ),
    ("only a restore makes a past", lambda r: r.lose_a_time(off_ms=5)),
    ("only a restore makes a past", lambda r: r.lose_a_time(kernel="south")),
    ("M16", lambda r: r.borrow(10**7)),
    ("M23", lambda r: r.borrow(10**10)),
    ("no account is overdrawn", restored(lambda r: result(r.op("balance", at_north)).update(balance=-1))),
    ("only a recovery leaves", lambda r: r.lines()[-1].update(balance=None)),
    ("a line keeps its time", lambda r: r.restore()[0].update(at=r.lines()[-1]["at"])),
    ("a line keeps its time", lambda r: r.restore()[0].update(between=[r.lines()[-1]["at"]] * 2)),
    ("no item of a file", Record.time_out_an_item),
    ("a call runs once", Record.lose_a_count),
    (
        "a key has one",
        restored(lambda r: r.events.append(r.op("pay", at_north) | {"body": {"result": None}})),
    ),
    ("a call runs once", Record.count_twice),
    ("a key has one", Record.answer_anew),
    ("an answer to a forgotten key", Record.forget_a_key),
    ("an answer to a forgotten key", lambda r: r.forget_a_key("rust")),
    ("an answer to a forgotten key", lambda r: r.forget_a_key(restored={"from": 1, "at": 2})),
    ("a key has one", lambda r: r.events.append((it := r.op("pay")) | {"body": it["body"] | {"more": 1}})),
    (
        "only a restored kernel",
        lambda r: r.events.append(
            (it := r.op("pay")) | {"t1": it["t1"] + 1, "body": it["body"] | {"restored": {}}}
        ),
    ),
    ("`paid_today`", restored(lambda r: r.show_controls(paid_today=10**9))),
    ("only a restore makes a payment", lambda r: r.show_controls(paid_today=1, doubtful=1)),
    ("a bank's statement", lambda r: r.state["banks"]["north"]["statements"]["1"].pop()),
    (
        "each queued payment ends",
        lambda r: [
            result(it)["rows"].clear()
            for it in r.events
            if (it.get("vat"), it.get("method")) == ("bank", "follow") and result(it)
        ],
    ),
    ("a frozen account", barred("pay", "frozen")),
    ("a screen takes", barred("pay", "screened")),
    ("a revoked teller", barred("settle", "revoked")),
    (
        "a revoked reader",
        lambda r: next(it for it in r.events if "revoked" in it).update(body={"result": None}),
    ),
    ("positions sum", lambda r: r.window()["positions"].pop()),
    ("a payment is in one window", lambda r: r.window()["payments"]["north"].pop()),
    ("a closed window keeps its positions", lambda r: result(r.op("close_window")).update(closed=1)),
    ("a closed window keeps its payments", lambda r: r.op("window_of")["body"].update(result=999)),
    (
        "a follower stores",
        lambda r: result(r.op("follow", lambda it: it["vat"] == "feed" and result(it)))["rows"].pop(),
    ),
]


def by_core(outcome: str) -> Callable[[dict], bool]:
    return lambda it: it["vat"] == "core" and (result(it) or {}).get("outcome") == outcome


def pay_a_row_twice(record: Record) -> None:
    name = record.sent("payroll")["name"]
    lines = (it for bank in record.state["banks"] for it in record.lines(bank))
    line = next(it for it in lines if (it["id"] or "").startswith(f"{name}/") and it["amount"] > 0)
    record.lines(line["payee"]["ledger"]).append(line | {"id": f"{name}/{'f' * 16}"})


def give_another_reason(record: Record) -> None:
    op = record.ended("pay", "refunded", code="AC04")
    record.events.append(op | {"key": "forged", "body": {"result": result(op) | {"code": "expired"}}})


def refuse_new_orders(record: Record) -> None:
    record.refuse_a_deadline(id="forged")
    record.refuse_a_deadline(method="return_payment", part=11)


def refuse_what_was_paid_in_doubt(record: Record, method: str = "pay") -> None:
    record.refuse_a_deadline(method=method)
    *earlier, refusal, _ = record.events
    for op in (it for it in earlier if it.get("method") == method and order_of(it) == order_of(refusal)):
        if op["t1"] < refusal["t0"]:
            op["body"] = threw("the hub has not answered", effect="in_doubt", data={"repeat": True})
        else:
            record.events.remove(op)


def accept_late(record: Record) -> None:
    for op in (it for it in record.events if it.get("method") == "accept"):
        op["wall"] += 10**6


SHORT_OF_FUNDS = {"error": {"effect": "in_doubt", "data": {"code": "insufficient_funds", "repeat": True}}}
SCHEME_FORGERIES = [
    ("an offer has one end", lambda r: r.row("in", "committed").update(event="offered")),
    ("a feed's commits", lambda r: r.row("out", "committed").update(amount=10**6)),
    ("details arrive", lambda r: r.row("in", "offered")["details"].update(end_to_end_id="forged")),
    ("what a payer's core releases", lambda r: r.row("out", "committed").update(event="released")),
    ("a core gets only", lambda r: r.row("in", "released", code="AC04").update(event="committed")),
    (
        "committed is said only of the details",
        lambda r: r.op("pay", by_core("committed"))["args"][0]["details"].clear(),
    ),
    (
        "committed is said only of the reference",
        lambda r: result(r.ended("pay", "committed", reference="for 1")).update(reference="forged"),
    ),
    (
        "a refund has its true reason",
        lambda r: result(r.op("pay", by_core("refunded"))).update(code="no_core"),
    ),
    ("a refund keeps its reason", give_another_reason),
    (
        "`answer` gives",
        lambda r: (it := r.op("answer"))["body"].update(result=["released"] * len(result(it))),
    ),
    ("an error says whether", lambda r: r.refuse_a_deadline(lead_ms=-70_000, id="forged")),
    ("an error says whether", Record.refuse_a_deadline),
    ("an error says whether", refuse_what_was_paid_in_doubt),
    ("an error says whether", lambda r: refuse_what_was_paid_in_doubt(r, "return_payment")),
    ("a request is paid only", accept_late),
    (
        "what was short of funds",
        lambda r: r.ended("pay", "committed", reference="for 1").update(body=SHORT_OF_FUNDS),
    ),
    ("a payroll pays no account twice", pay_a_row_twice),
    ("a row that is called paid", lambda r: r.sent("payroll")["payees"].__setitem__(0, ["north", 1])),
    ("a row is called newly paid", lambda r: r.sent("payroll")["report"].update(paid_now=10**6)),
    ("a row that is called loaded", lambda r: r.sent("load")["rows"][0].update(balance="9.00")),
    ("a file opens an account once", lambda r: r.pay(None, account=3000, amount=5)),
    ("a payment is in one window", lambda r: r.window()["payments"]["north"].pop()),
    ("all windows add up", lambda r: r.window()["positions"][0].update(net=10**9)),
]


def missed_in(name: str, forgeries: list, allowed: Callable[[Record], None]) -> list[str]:
    events = read(pathlib.Path(__file__).with_name(name))
    if broken := Judge(events).broken:
        sys.exit(f"{name} breaks {list(broken)}")
    text, missed = json.dumps(events), []
    for change in (Record.restore, allowed):
        change(record := Record(text))
        if broken := Judge(record.events).broken:
            sys.exit(f"{name} breaks {list(broken)} after `{change.__name__}`, which the promises allow")
    for claim, forge in forgeries:
        forge(record := Record(text))
        if not any(name.startswith(claim) for name in Judge(record.events).broken):
            missed.append(claim)
    print(f"{name}: {len(forgeries) - len(missed)} of {len(forgeries)} forgeries caught")
    return missed


if __name__ == "__main__":
    missed = missed_in("true-record.gz", FORGERIES, Record.lose_a_time)
    missed += missed_in("true-scheme.gz", SCHEME_FORGERIES, refuse_new_orders)
    if missed:
        sys.exit(f"missed: {missed}")
