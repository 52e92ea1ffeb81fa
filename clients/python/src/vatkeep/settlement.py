"""Typed methods for the shipped escrow and ledger."""

import time
import uuid
from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, TypedDict, cast

from ._client import Client
from ._values import Ref

# Ranges, with both ends included.
Accounts = Sequence[tuple[int, int]]


def new_id() -> str:
    """A dated ID for a settlement: a version 7 UUID."""
    now = f"{time.time_ns() // 1_000_000:012x}"
    return f"{now[:8]}-{now[8:]}-7{str(uuid.uuid4())[15:]}"


class _Leg(TypedDict):
    ledger: Ref
    account: int
    amount: int


class Leg(_Leg, total=False):
    """`ledger` is a teller. A negative amount pays, and a positive one receives."""

    memo: bytes
    currency: str


class _Settlement(TypedDict):
    id: str
    legs: list[Leg]


class Settlement(_Settlement, total=False):
    """Take `id` from `new_id`, and save it first: to repeat a settlement under its ID never pays twice."""

    reference: str
    timeout_ms: int
    when: Ref
    note: bytes
    wait_until: Literal["applied", "decided"]


class _Status(TypedDict):
    id: str
    outcome: Literal["pending", "committed", "refunded"]
    applied: bool


class Status(_Status, total=False):
    """Only a refund has a `code` and a `reason`."""

    code: str
    reason: str


class Balance(TypedDict):
    account: int
    balance: int
    held: int
    incoming: int


class Party(TypedDict):
    ledger: str
    account: int


class _Entry(TypedDict):
    number: int
    at: int | None
    account: int
    amount: int
    balance: int
    id: str | None


class Entry(_Entry, total=False):
    """One line of a statement. An opening balance has no `id`."""

    payer: Party
    payee: Party
    reference: str


class Statement(TypedDict):
    """Part of a statement. Pass `next` back for the rest."""

    rows: list[Entry]
    next: str
    more: bool


@dataclass(frozen=True)
class Escrow:
    """An escrow's root, or one of its desks."""

    client: Client
    ref: Ref

    def settle(self, settlement: Settlement, *, key: str | None = None) -> Status:
        """With a saved `key`, a repeat waits for the first call's answer. Without, it gets the status now."""
        return cast(Status, self.client.call(self.ref, "settle", settlement, key=key))

    def status(self, id: str) -> Status | None:
        return cast(Status | None, self.client.read(self.ref, "status", id))

    def connect(self, ledger: str, mandate: Ref) -> Ref:
        """Returns the ledger's teller."""
        return cast(Ref, self.client.call(self.ref, "connect", ledger, mandate))

    def teller(self, ledger: str, debit: Accounts) -> Ref:
        return cast(Ref, self.client.call(self.ref, "teller", ledger, debit))


@dataclass(frozen=True)
class Ledger:
    """A ledger's root, or one of its readers."""

    client: Client
    ref: Ref

    def open_accounts(self, first: int, count: int, balance: int) -> int:
        """Returns how many were new."""
        return cast(int, self.client.call(self.ref, "open_accounts", first, count, balance))

    def balance(self, account: int) -> Balance:
        return cast(Balance, self.client.read(self.ref, "balance", account))

    def statement(self, after: str | None = None) -> Statement:
        return cast(Statement, self.client.read(self.ref, "statement", after))

    def mandate(self, name: str, *, debit: Accounts, limit: int, credit: Accounts | None = None) -> Ref:
        terms = {"debit": debit, "credit": credit, "limit": limit}
        return cast(Ref, self.client.call(self.ref, "mandate", name, terms))
