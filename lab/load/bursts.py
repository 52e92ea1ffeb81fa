"""Settlements that arrive together, so that they share a call, rows and messages."""

import contextlib
import json
import socket
import uuid
from collections.abc import Iterator

from clients import Client
from net import Copy, Kernel, each, now, sleep, wall
from record import PATIENCE_S, STOP, note
from upgrade import is_upgraded

UPGRADE = b"GET /v1/stream HTTP/1.1\r\nHost: x\r\nConnection: upgrade\r\nUpgrade: vatkeep-stream/1\r\n\r\n"


def answers(copy: Copy, lines: list[dict]) -> Iterator[dict]:
    """Sends the lines with one write. It ends early if the stream breaks or falls silent."""
    with (
        contextlib.suppress(OSError, ValueError),
        socket.create_connection((copy.ip, copy.port + 1), 3) as link,
    ):
        link.sendall(UPGRADE)
        with link.makefile("rb") as file:
            if b" 101 " in b"".join(iter(lambda: file.readline().strip(), b"")):
                link.sendall("".join(json.dumps(it) + "\n" for it in lines).encode())
                for _ in lines:
                    yield json.loads(file.readline())


def ask_together(hub: Kernel, calls: list[dict]) -> None:
    """As `ask` of each. Any that gets no final answer is repeated over HTTP, under its key."""
    ops = [note("op", kernel=hub.name, tries=[], wall=wall(), **it) for it in calls]
    lines = [
        {"id": n, "op": "call", "ref": getattr(hub, op["vat"])["$ref"]}
        | {field: op[field] for field in ("method", "key", "args")}
        for n, op in enumerate(ops)
    ]
    for body in answers(hub.copies[hub.latest], lines):
        op, error = ops[body.pop("id")], body.get("error", {})
        if error.get("retry"):
            op["tries"].append([op["t0"], now(), error["code"], error["effect"]])
        else:
            op.update(t1=now(), body=body)

    def repeat(op: dict) -> None:
        how = {"key": op["key"], "tries": op["tries"], "seconds": PATIENCE_S}
        body = hub.ask(getattr(hub, op["vat"]), op["method"], *op["args"], **how)
        op.update(t1=now(), body=body)

    each(repeat, [op for op in ops if "body" not in op])


class Burster(Client):
    def run(self) -> None:
        while not STOP.is_set():
            hub, calls = self.dice.choice(self.net.hubs), []
            vat = self.dice.choice(["desk", "desk", "escrow"])
            for _ in range(self.dice.choice([3, 10, 40, 150])):
                if calls and self.dice.random() < 0.05:
                    calls.append(self.dice.choice(calls))
                else:
                    calls.append(self.call_of(hub, vat))
            ask_together(hub, calls)
            sleep(self.dice.uniform(0, 1))

    def call_of(self, hub: Kernel, vat: str) -> dict:
        """One in five repeats an ID, which may be of this burst, and may have other legs."""
        dice, times = self.dice, 1
        recent = [it[3] for it in self.net.sent[-dice.choice([5, 300, 5000]) :] if it[2] == "settle"]
        if recent and dice.random() < 0.2:
            terms, times = dice.choice(recent), dice.choice([1, 1, 2])
        else:
            amount, (payer, own), (payee, theirs) = dice.randint(1, 400), self.side(), self.side()
            terms = {
                "id": next(self.ids),
                "legs": [[payer.name, own, -amount], [payee.name, theirs, amount]],
                "timeout_ms": dice.choice([30, 2000, 8000, 8000]),
                "wait_until": dice.choice(["applied", "applied", "decided"]),
                "may_wait": dice.random() < 0.1,
            }
            self.net.sent.append((None, "desk", "settle", terms, None))
        legs = [[name, account, times * by] for name, account, by in terms["legs"]]
        body = terms | {"legs": [{"ledger": hub.tellers[n], "account": a, "amount": by} for n, a, by in legs]}
        return {"vat": vat, "method": "settle", "args": [body], "key": uuid.uuid4().hex, "legs": legs}


class PayBurster(Client):
    """Payments by name that share a lot at their bank, and a round at their hub."""

    def run(self) -> None:
        sent, dice = {it: [] for it in self.net.banks}, self.dice
        while not STOP.wait(dice.uniform(0, 1)):
            bank = dice.choice(self.net.banks)
            calls = [self.call_of(bank, sent[bank]) for _ in range(dice.choice([3, 10, 40, 150]))]
            ask_together(bank, [{"vat": "bank", "key": uuid.uuid4().hex} | it for it in calls])

    def call_of(self, bank: Kernel, sent: list[dict]) -> dict:
        """One in four is about an earlier order, which may be of this burst."""
        dice = self.dice
        if sent and dice.random() < 0.25:
            order = dice.choice(sent[-dice.choice([3, 100, 2000]) :])
            if (method := dice.choice(["pay"] * 4 + ["cancel", "payment"])) != "pay":
                return {"method": method, "args": [order["account"], order["id"]]}
            other = {"reference": "another"} if is_upgraded() else {}
            change = dice.choice([{}, {}, other, {"amount": order["amount"] + 1}])
            return {"method": "pay", "args": [order | change]}
        order = self.order(amount=dice.randint(1, 200))[1] | {"reference": f"for {len(sent)}"}
        soon = {"deadline": wall() + dice.choice([20, 3000])} if is_upgraded() else {}
        sent.append(order := order | dice.choice([{}, {}, {}, {"may_wait": True}, soon]))
        self.net.sent.append((bank, "bank", "pay", order, None))
        return {"method": "pay", "args": [order]}
