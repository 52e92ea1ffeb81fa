"""Files that a bank's operator sends with the commands `payroll` and `load`."""

import json
import pathlib
import uuid
from typing import Any

from clients import TREASURY, Client
from net import Kernel, now, sleep
from record import STOP, insist, note

PAYERS, STAFF, LOADED = (300, 301), range(3000, 3100), 10_000


def url(bank: Kernel, vat: str) -> str:
    copy = bank.copies[bank.latest]
    return f"http://{copy.ip}:{copy.port + 1}/v1/refs/{getattr(bank, vat)['$ref']}"


def send_file(bank: Kernel, command: str, name: str, rows: list[dict], *words: Any, **tags: Any) -> dict:
    path = pathlib.Path(f"{uuid.uuid4().hex}.csv").absolute()
    lines = [rows[0].keys(), *(it.values() for it in rows)]
    path.write_text("".join(",".join(map(str, it)) + "\n" for it in lines))
    event = note(command, kernel=bank.name, name=name, rows=rows, **tags)
    target = url(bank, "bank" if command == "payroll" else "ledger")
    code, text = bank.copies[0].cli(command, target, path, *words, "--yes", "--json", check=False)
    try:
        report = json.JSONDecoder().raw_decode(text)[0]
    except ValueError:
        report = {}
    event.update(t1=now(), code=code, report=report if "problems" in report else None, text=text[-500:])
    return event


def load(bank: Kernel, name: str, accounts: range, balance: str, **tags: Any) -> dict:
    rows = [{"account": n, "balance": balance, "alias": f"n{n}", "name": f"Holder {n}"} for n in accounts]
    return send_file(bank, "load", name, rows, "--bank", url(bank, "bank"), **tags)


def hire(bank: Kernel) -> None:
    bank.call(bank.ledger, "open_accounts", PAYERS[0], len(PAYERS), 10**7)
    if (event := load(bank, f"staff-{bank.name}", STAFF, "0.00"))["code"]:
        raise RuntimeError(event["text"])


class Clerk(Client):
    def run(self) -> None:
        self.payrolls, self.loads = [], []
        while not STOP.wait(self.dice.uniform(0, 1)):
            self.dice.choice([self.payroll, self.payroll, self.load])()

    def payroll(self) -> None:
        """A file that is sent again may have other rows, amounts and spellings, and another payer."""
        dice = self.dice
        if not self.payrolls or dice.random() < 0.35:
            staff = dice.sample([(it.name, n) for it in self.net.banks for n in STAFF], dice.choice([5, 200]))
            self.payrolls.append((dice.choice(self.net.banks), next(self.ids), staff))
        bank, name, staff = dice.choice(self.payrolls[-dice.choice([1, 1, 10]) :])
        by_alias, amount, payer = dice.random() < 0.5, dice.choice([7, 7, 7, 8]), PAYERS[dice.random() < 0.2]
        payees = staff[: dice.choice([len(staff), 1 + len(staff) // 2])]
        rows = [
            ({"to": f"n{n}@{ledger}"} if by_alias else {"bank": ledger, "account": n})
            | {"amount": f"0.0{amount}"}
            for ledger, n in payees
        ]
        send_file(bank, "payroll", name, rows, "--account", payer, "--id", name, payees=payees)

    def load(self) -> None:
        """One that is sent again may give other balances. An alias that was reported as set is paid."""
        dice = self.dice
        if not self.loads or dice.random() < 0.4:
            first = LOADED + 2000 * next(self.net.files)
            accounts = range(first, first + dice.choice([3, 40, 40, 1100]))
            self.loads.append((dice.choice(self.net.banks), next(self.ids), accounts))
        bank, name, accounts = dice.choice(self.loads[-dice.choice([1, 10]) :])
        if load(bank, name, accounts, dice.choice(["1.00", "1.00", "2.00"]))["code"] == 0:
            sleep(dice.uniform(0, 3))
            (payer, order), account = self.order(TREASURY, 1, plain=True), dice.choice(accounts)
            insist(payer, "bank", "pay", order | {"to": f"n{account}@{bank.name}"}, payee=account)
