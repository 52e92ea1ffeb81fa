"""Banks' own cores, which keep to the four rules of docs/reference/cores.md."""

import threading

from clients import Client
from net import Kernel, Ref, data, each, now, sleep, wall
from record import STOP, ask

ACCOUNT, FUNDS = 200, 10**7


class Core:
    """An offer's remittance says whether to accept it, decline it, or accept it only after its deadline."""

    def __init__(self, bank: Kernel) -> None:
        bank.call(bank.ledger, "open_accounts", ACCOUNT, 1, FUNDS)
        bank.call(bank.bank, "use_core", ACCOUNT)
        bank.core = Ref(bank.call(bank.bank, "core"))
        self.bank, self.offers, self.ended, self.paid_in = bank, {}, set(), []
        # By ID: each order that has no end in the feed, and when it was last answered.
        self.orders, self.ended_orders = {}, set()

    is_quiet = property(lambda self: not self.offers and not self.orders)

    def follow(self, over: threading.Event) -> None:
        cursor = None
        while not over.is_set():
            body = ask(self.bank, "core", "follow", cursor, 1000, True)
            page = body.get("result", {"rows": [], "next": cursor})
            for row in page["rows"]:
                self.take(row)
            cursor = page["next"]
            self.answer([it for it in page["rows"] if it["key"] in self.offers])
            sleep(0.05)

    def take(self, row: dict) -> None:
        if row["direction"] == "out":
            self.ended_orders.add(row["id"])
        elif row["event"] != "offered":
            self.ended.add(row["key"])
            self.offers.pop(row["key"], None)
            self.paid_in += [row] * (row["event"] == "committed")
        elif row["key"] not in self.ended:
            self.offers[row["key"]] = row

    def answer(self, offers: list[dict]) -> None:
        verdicts = [
            {"key": it["key"]} | ({"code": "AC04"} if wish == "decline" else {})
            for it in offers
            if (wish := it["details"].get("remittance")) != "late" or wall() > it["deadline"] + 50
        ]
        if verdicts:
            ask(self.bank, "core", "answer", verdicts[:1000])

    def send(self, method: str, terms: dict) -> None:
        body = ask(self.bank, "core", method, terms)
        if method == "pay" and ("result" in body or data(body).get("repeat")):
            self.orders.setdefault(terms["id"], [terms, now()])[1] = now()
        elif method == "pay" and self.orders.get(terms["id"], [None])[0] is terms:
            self.orders.pop(terms["id"], None)

    def repeat(self, over: threading.Event) -> None:
        while not over.wait(1):
            self.answer(list(self.offers.values()))
            for id in self.ended_orders & set(self.orders):
                self.orders.pop(id, None)
            due = [terms for terms, since in list(self.orders.values()) if since < now() - 2]
            each(lambda terms: self.send("pay", terms), due)


class CoreClient(Client):
    def run(self) -> None:
        sent, dice = [], self.dice
        while not STOP.wait(dice.uniform(0, 0.1)):
            core, how = dice.choice(self.net.cores), dice.random()
            if how < 0.1 and core.paid_in:
                row = dice.choice(core.paid_in[-20:])
                terms = {"payment": row["id"], "account": ACCOUNT, "deadline": wall() + 3000}
                if "deadline" in row and not row["id"].startswith("return~"):
                    core.send("return_payment", terms | {"part": dice.randint(1, 2), "amount": 200})
            elif how < 0.15:
                bank, order = self.order(plain=True)
                ask(bank, "bank", "pay", order | {"to": {"ledger": core.bank.name, "account": ACCOUNT}})
            elif how < 0.35 and sent:
                core, terms = dice.choice(sent[-dice.choice([3, 300]) :])
                other = {"details": terms["details"] | {"end_to_end_id": "another"}}
                change = dice.choice([{}, {}, {"deadline": wall() + 3000}, other])
                ask(core.bank, "core", "pay", terms | change)
            else:
                orders = [self.order_with_details(core) for _ in range(dice.choice([1, 1, 8]))]
                sent += [(core, it) for it in orders]
                each(lambda terms, core=core: core.send("pay", terms), orders)

    def order_with_details(self, core: Core) -> dict:
        id, dice = next(self.ids), self.dice
        wish = dice.choices(["accept", "decline", "late"], [30, 5, 1])[0]
        return {
            "id": id,
            "account": ACCOUNT,
            "to": "@" + dice.choice([it for it in self.net.banks if it is not core.bank]).name,
            "amount": dice.randint(1, 900),
            "deadline": wall() + dice.choice([30, 500] if wish == "late" else [30, 500, 3000, 20_000]),
            "details": {
                "payer": {"account": f"payer of {id}", "name": "Ann"},
                "payee": {"account": f"payee of {id}", "name": "किरण"},
                "remittance": wish,
            },
        }
