"""What customers, tellers and back offices ask of a scheme."""

import itertools
import random
import threading
import uuid
from typing import Any

from net import Kernel, Scheme, data, each, sleep, wall
from record import ARGS, STOP, ask, insist

# Accounts 1 to SHARED are everyone's. A story that needs one to itself takes the next of RICH or EMPTY.
SHARED, OPENING, RICH, EMPTY, SPARE, TREASURY, LIMIT = 8, 3000, 1000, 2000, 150, 99, ARGS.limit


class Client:
    def __init__(self, net: Scheme, number: int) -> None:
        self.net, self.dice, self.ids = (
            net,
            random.Random(ARGS.seed * 1000 + number),
            (f"c{number}-{n}" for n in itertools.count()),
        )

    def run(self) -> None:
        stories = {
            "pay": 22,
            "again": 16,
            "queue": 9,
            "request": 8,
            "give_back": 8,
            "settle": 14,
            "look": 8,
            "file": 1,
            "count": 12,
        }
        while not STOP.is_set():
            getattr(self, self.dice.choices(list(stories), stories.values())[0])()
            sleep(self.dice.uniform(0, 0.25))

    def run_slow(self) -> None:
        while not STOP.is_set():
            self.dice.choice(
                [
                    self.ordered_queue,
                    self.freeze,
                    self.limit,
                    self.alias,
                    self.reader,
                    self.screen,
                    self.teller,
                    self.rehub,
                ]
                + [self.rehub] * 2 * ARGS.linked
            )()

    def side(self) -> tuple[Kernel, int]:
        return self.dice.choice(self.net.banks), self.dice.randint(1, SHARED)

    def order(
        self, account: int | None = None, amount: int | None = None, plain: bool = False
    ) -> tuple[Kernel, dict]:
        (bank, own), (other, theirs), dice = self.side(), self.side(), self.dice
        order = {
            "id": next(self.ids),
            "account": account or own,
            "to": {"ledger": other.name, "account": theirs},
            "amount": amount or dice.randint(1, 900),
        }
        if not plain and dice.random() < 0.4:
            order |= {"to": f"a{theirs}@{other.name}"} | dice.choice(
                [{}, {"name": f"Holder {theirs}"}, {"name": f"{theirs}, holder"}, {"name": "Someone Else"}]
            )
        return bank, order

    def pay(self) -> None:
        bank, order = self.order()
        order |= {"may_wait": self.dice.random() < 0.2}
        self.net.sent.append((bank, "bank", "pay", order, key := uuid.uuid4().hex))
        if (payment := ask(bank, "bank", "pay", order, key=key).get("result")) and payment[
            "outcome"
        ] == "committed":
            self.net.paid.append(payment)

    def again(self) -> None:
        if self.net.sent:
            kernel, vat, method, terms, key = self.dice.choice(
                self.net.sent[-self.dice.choice([5, 100, 2000]) :]
            )
            how = self.dice.choice(["key", "id", "id", "other", "show"])
            if method == "settle":
                self.send_settlement(self.dice.choice(self.net.hubs), terms, 2 if how == "other" else 1)
            elif how == "show" and method == "pay":
                ask(kernel, vat, "payment", terms["account"], terms["id"])
            else:
                ask(
                    kernel,
                    vat,
                    method,
                    terms | ({"amount": terms["amount"] + 1} if how == "other" and "amount" in terms else {}),
                    key=key if how == "key" else None,
                )

    def queue(self) -> None:
        bank, order = self.order(amount=self.dice.choice([None, 2500]))
        order["queue"] = {
            "deadline": wall() + self.dice.choice([500, 3000, 20_000]),
            "priority": self.dice.randint(0, 2),
        }
        self.net.sent.append((bank, "bank", "pay", order, key := uuid.uuid4().hex))
        ask(bank, "bank", "pay", order, key=key)
        if self.dice.random() < 0.5:
            sleep(self.dice.choice([0, 0.3]))
            ask(bank, "bank", "cancel", order["account"], order["id"])

    def request(self) -> None:
        (bank, own), (other, theirs), id = self.side(), self.side(), next(self.ids)
        terms = {
            "id": id,
            "account": own,
            "payer": f"a{theirs}@{other.name}",
            "amount": self.dice.randint(1, 900),
            "expires": wall() + self.dice.choice([300, 3000, 20_000]),
        }
        self.net.sent.append((bank, "bank", "request", terms, key := uuid.uuid4().hex))
        self.net.asked.append((other, theirs, f"request~{bank.name}~{id}"))
        ask(bank, "bank", "request", terms, key=key)
        for _ in range(self.dice.randint(0, 3)):
            payer, *which = self.dice.choice(self.net.asked[-self.dice.choice([2, 2, 200]) :])
            ask(payer, "bank", self.dice.choice(["accept", "accept", "decline"]), *which)

    def give_back(self) -> None:
        if self.net.paid:
            payment = self.dice.choice(self.net.paid[-self.dice.choice([3, 300]) :][::3])
            bank = next(it for it in self.net.banks if it.name == payment["payee"]["ledger"])
            for part in range(1, self.dice.randint(2, 4)):
                terms = {"payment": payment["id"], "account": payment["payee"]["account"], "part": part}
                terms |= self.dice.choice(
                    [
                        {},
                        {"amount": self.dice.randint(1, payment["amount"])},
                        {"amount": 1 + payment["amount"] // 3},
                    ]
                )
                self.net.sent.append((bank, "bank", "return_payment", terms, key := uuid.uuid4().hex))
                ask(bank, "bank", "return_payment", terms, key=key)

    def settle(self) -> None:
        legs = []
        for _ in range(self.dice.choice([1, 1, 2])):
            amount = self.dice.randint(1, 600)
            legs += [
                [bank.name, account, by]
                for (bank, account), by in ((self.side(), -amount), (self.side(), amount))
            ]
        terms = {
            "id": next(self.ids),
            "legs": legs,
            "timeout_ms": self.dice.choice([30, 2000, 8000]),
            "wait_until": self.dice.choice(["applied", "applied", "decided"]),
        }
        self.net.sent.append((None, "desk", "settle", terms, None))
        self.send_settlement(self.dice.choice(self.net.hubs), terms)

    def send_settlement(
        self, hub: Kernel, terms: dict, times: int = 1, tellers: dict | None = None, **tags: Any
    ) -> None:
        legs = [[name, account, times * by] for name, account, by in terms["legs"]]
        body = terms | {
            "legs": [
                {"ledger": (tellers or hub.tellers)[name], "account": account, "amount": by}
                for name, account, by in legs
            ]
        }
        ask(hub, "desk", "settle", body, legs=legs, **tags)
        if self.dice.random() < 0.3:
            ask(hub, "desk", "status", terms["id"])

    def file(self) -> None:
        (bank, own), id = self.side(), next(self.ids)
        items = [
            [
                self.dice.randrange(len(self.net.banks)),
                self.dice.randint(1, SHARED),
                self.dice.randint(1, 1 + 800 // ARGS.items),
            ]
            for _ in range(ARGS.items)
        ]
        for hub in self.dice.sample(self.net.hubs, self.dice.randint(1, 2)):
            file = {
                "id": id,
                "payer": {"ledger": hub.tellers[bank.name], "account": own},
                "ledgers": list(hub.tellers.values()),
                "items": items,
            }
            ask(hub, "desk", "submit_file", file, payer=bank.name, ledgers=list(hub.tellers))

    def count(self) -> None:
        """Only its key keeps this call from running twice."""
        ask(self.dice.choice(self.net.parties), "tracer", "bump", 0)

    def look(self) -> None:
        (bank, own), how = self.side(), self.dice.randrange(4)
        if how == 0:
            ask(bank, "bank", "balance_at", own, wall() - self.dice.choice([1000, 5000, 20_000]))
        elif how == 1:
            ask(bank, self.dice.choice(["ledger", "feed"]), "balance", own)
        elif self.net.paid:
            ask(
                self.dice.choice(self.net.hubs),
                "hub",
                "window_of",
                self.dice.choice(self.net.paid[-self.dice.choice([5, 1000]) :])["id"],
            )

    # Stories with an account of their own, which wait long enough for faults to fall between their steps.

    def linger(self) -> None:
        STOP.wait(self.dice.uniform(1, 9))

    def own(self, first: int) -> int:
        return first + next(self.net.spare) % SPARE

    def ordered_queue(self) -> None:
        """Every order is queued before the account gets funds for three of them."""
        bank, account, deadline = self.dice.choice(self.net.banks), self.own(EMPTY), wall() + 30 * 86_400_000
        for _ in range(5):
            order = self.order(account, 10, plain=True)[1] | {
                "queue": {"deadline": deadline, "priority": self.dice.randint(0, 2)}
            }
            insist(bank, "bank", "pay", order, story="ordered")
        self.linger()
        hub = self.dice.choice(self.net.hubs)
        self.send_settlement(
            hub, {"id": next(self.ids), "legs": [[bank.name, TREASURY, -30], [bank.name, account, 30]]}
        )

    def probe(self, bank: Kernel, account: int, count: int, amount: int = 10, **tags: Any) -> None:
        for _ in range(count):
            self.linger()
            insist(bank, "bank", "pay", self.order(account, amount, plain=True)[1], **tags)

    def freeze(self) -> None:
        bank, account = self.dice.choice(self.net.banks), self.own(RICH)
        if "result" in ask(bank, "ledger", "freeze", account, "debits"):
            self.probe(bank, account, 2, barred="frozen")
            if "result" in ask(bank, "ledger", "unfreeze", account):
                self.probe(bank, account, 1, free="frozen")

    def limit(self) -> None:
        bank, account = self.dice.choice(self.net.banks), self.own(RICH)
        if "result" in ask(
            bank,
            "ledger",
            "limit_account",
            account,
            {"day": 100, "day_starts_ms": (wall() + 43_200_000) % 86_400_000},
        ):
            for _ in range(3):
                self.linger()
                # After a restore, an error to repeat may last for the rest of the day.
                ask(bank, "bank", "pay", self.order(account, 60, plain=True)[1], story="limited")
                ask(bank, "ledger", "controls", account, story="counted")

    def alias(self) -> None:
        (bank, _), name = self.side(), next(self.ids)
        for account in 1, 2, None:
            moved = {"moved_from": 1} if account == 2 else {}
            change = (
                ("set_aliases", [{"alias": name, "account": account, "name": "N"} | moved])
                if account
                else ("remove_aliases", [name])
            )
            if "result" not in insist(bank, "bank", *change):
                return
            self.linger()
            payer, order = self.order(TREASURY, 1, plain=True)
            insist(
                payer,
                "bank",
                "pay",
                order | {"to": f"{name}@{bank.name}"},
                **({"payee": account} if account else {"barred": "unnamed"}),
            )

    def reader(self) -> None:
        kernel, vat, *read = self.dice.choice(
            [(it, *how) for it in self.net.banks for how in (("bank", "currency"), ("ledger", "summary"))]
            + [(it, *how) for it in self.net.hubs for how in (("hub", "window"), ("escrow", "status", "x"))]
        )
        if (given := kernel.readers[vat]) and "result" in ask(
            kernel, vat, "revoke_given", reader := given.pop()
        ):
            for _ in range(3):
                self.linger()
                ask(kernel, "reader", *read, target=reader, revoked=vat)

    def teller(self) -> None:
        hub = self.dice.choice(self.net.hubs)
        if hub.doomed and "result" in ask(hub, "escrow", "revoke_teller", teller := hub.doomed.pop()):
            for _ in range(3):
                self.linger()
                self.send_settlement(
                    hub,
                    {"id": next(self.ids), "legs": [["north", TREASURY, -1], ["north", 1, 1]]},
                    tellers={"north": teller},
                    barred="revoked",
                )

    def screen(self) -> None:
        """The hook at each bank screens credits to account 100, and takes only what was agreed."""
        (bank, order), other, agreed = (
            self.order(TREASURY, 7, plain=True),
            self.dice.choice(self.net.banks),
            self.dice.choice([7, 8]),
        )
        ask(
            other,
            "screen",
            "agree",
            order["id"],
            [{"currency": "EUR", "account": 100, "amount": agreed}],
            wall() + 86_400_000,
        )
        insist(
            bank,
            "bank",
            "pay",
            order | {"to": {"ledger": other.name, "account": 100}},
            **({} if agreed == 7 else {"barred": "screened"}),
        )
        self.linger()

    def rehub(self) -> None:
        """All banks move to one hub, unless the hubs are linked."""
        if ARGS.linked:
            hubs = [it.addresses["hub"] for it in self.net.hubs]
            insist(self.dice.choice(self.net.banks), "bank", "join_scheme", self.dice.choice(hubs), hubs)
        elif self.dice.random() < 0.3 and self.net.moving.acquire(blocking=False):
            hub = self.dice.choice(self.net.hubs)
            each(lambda bank: insist(bank, "bank", "join", hub.addresses["hub"]), self.net.banks)
            self.net.moving.release()
        self.linger()


def close_windows(hub: Kernel) -> None:
    number = 1
    while not STOP.wait(2.5):
        if "result" in ask(hub, "hub", "close_window", number):
            number += 1
        ask(hub, "hub", "window", random.randint(1, number))


def follow(kernel: Kernel, vat: str, over: threading.Event) -> None:
    """A back office. It saves its cursor with its rows, and resumes where a refusal tells it to."""
    cursor = None
    while True:
        is_last = over.is_set()
        body = ask(kernel, vat, "statement" if is_last and vat == "feed" else "follow", cursor, 1000)
        cursor = body.get("result", {}).get("next") or data(body).get("resume") or cursor
        if is_last and not body.get("result", {}).get("more") and "resume" not in data(body):
            return
        sleep(0.4)
