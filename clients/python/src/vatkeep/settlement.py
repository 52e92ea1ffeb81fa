"""Typed methods for the shipped escrow and ledger."""

import time
import uuid
from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, TypedDict, cast

from ._client import Client
from ._errors import Error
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
    deadline: int
    when: Ref
    note: bytes
    wait_until: Literal["applied", "decided"]
    may_wait: bool
    id_per_payer: bool


class Party(TypedDict):
    ledger: str
    account: int


class _Status(TypedDict):
    id: str
    outcome: Literal["pending", "committed", "refunded"]
    applied: bool


class Status(_Status, total=False):
    """Only a refund has a `code` and a `reason`. It has a `payer` if the ID is that account's own."""

    payer: Party
    code: str
    reason: str


class Balance(TypedDict):
    account: int
    balance: int
    held: int
    incoming: int


class _Entry(TypedDict):
    number: int
    at: int | None
    account: int
    amount: int
    balance: int | None
    id: str | None


class Entry(_Entry, total=False):
    """One line of a statement. An opening balance has no `id`.

    A line that a recovery wrote has no `balance`. If its time is a guess, `between` has its bounds.
    """

    between: list[int]
    payer: Party
    payee: Party
    reference: str


class Statement(TypedDict):
    """Part of a statement. Pass `next` back for the rest."""

    rows: list[Entry]
    next: str
    more: bool


class Payer(TypedDict):
    ledger: Ref
    account: int


class _PaymentFile(TypedDict):
    id: str
    payer: Payer
    ledgers: list[Ref]
    items: list[tuple[int, int, int, str | None]]


class PaymentFile(_PaymentFile, total=False):
    """An item is a place in `ledgers`, an account, an amount and a reference."""

    count: int
    first: int
    timeout_ms: int


class FileStatus(TypedDict):
    id: str
    count: int
    received: int
    committed: int
    refunded: int
    refused: int
    done: bool


class _ItemOutcome(TypedDict):
    item: int


class ItemOutcome(_ItemOutcome, total=False):
    """It has no `outcome` if it was refused."""

    outcome: Literal["committed", "refunded"]
    code: str
    reason: str


class ItemOutcomes(TypedDict):
    rows: list[ItemOutcome]
    next: int | None


class Posting(TypedDict):
    leg: int
    ledger: str | int
    account: int
    amount: int


class _Decided(TypedDict):
    number: int
    at: int
    id: str
    outcome: Literal["committed", "refunded"]
    legs: list[Posting]


class Decided(_Decided, total=False):
    """It has no legs if it was `settled_by` another escrow."""

    payer: Party
    settled_by: str
    code: str
    reason: str
    reference: str


class Outcomes(TypedDict):
    rows: list[Decided]
    next: str
    more: bool


class Filter(TypedDict, total=False):
    ledger: str
    since: int


class _Awaited(TypedDict):
    party: str
    why: str


class Awaited(_Awaited, total=False):
    name: str


class _Recovery(TypedDict):
    open: bool
    fetched: int
    waits_for: list[Awaited]


class Recovery(_Recovery, total=False):
    directory: str


class Conflicts(TypedDict):
    rows: list[str]
    next: str | None


Freeze = Literal["all", "debits", "credits"]


class Limits(TypedDict, total=False):
    """The account's day begins `day_starts_ms` after midnight in UTC."""

    payment: int | None
    day: int | None
    day_starts_ms: int


class _Controls(TypedDict):
    frozen: Freeze | None
    closed: bool
    limits: Limits
    paid_today: int


class Controls(_Controls, total=False):
    """`doubtful` is the part of `paid_today` that a restore gave back, and that may be older."""

    doubtful: int


class _Screening(TypedDict):
    hook: str


class Screening(_Screening, total=False):
    """`hook` is a vat's address. By default it is asked about every credit, and no debit."""

    credits: Accounts
    debits: Accounts


@dataclass(frozen=True)
class Recovering:
    """The methods by which an escrow's or a ledger's root recovers."""

    client: Client
    ref: Ref

    def recovery(self) -> Recovery:
        return cast(Recovery, self.client.read(self.ref, "recovery"))

    def enrol(self, directory: str, key: str | None = None) -> None:
        self.client.call(self.ref, "enrol", directory, key)

    def recovery_key(self) -> str:
        return cast(str, self.client.read(self.ref, "recovery_key"))

    def open_without(self, party: str) -> None:
        self.client.call(self.ref, "open_without", party)

    def gone(self, party: str) -> None:
        self.client.call(self.ref, "gone", party)


class Escrow(Recovering):
    """An escrow's root, or one of its desks or readers."""

    def settle(self, settlement: Settlement, *, key: str | None = None) -> Status:
        """With a saved `key`, a repeat waits for the first call's answer. Without, it gets the status now."""
        return cast(Status, self.client.call(self.ref, "settle", settlement, key=key, repeatable=True))

    def settle_all(self, settlements: Iterable[Settlement]) -> list[Status | Error]:
        """As `settle` for each, side by side and in any order. An error stands in its status's place."""
        return self.client.call_all(self.ref, "settle", ((terms,) for terms in settlements))

    def status(self, id: str) -> Status | None:
        return cast(Status | None, self.client.read(self.ref, "status", id))

    def status_of(self, id: str, payer: Party) -> Status | None:
        """For a settlement with `id_per_payer`, such as a bank's payment."""
        return cast(Status | None, self.client.read(self.ref, "status_of", id, payer))

    def submit_file(self, file: PaymentFile) -> FileStatus:
        return cast(FileStatus, self.client.call(self.ref, "submit_file", file, repeatable=True))

    def file(self, id: str) -> FileStatus | None:
        return cast(FileStatus | None, self.client.read(self.ref, "file", id))

    def file_outcomes(self, id: str, after: int | None = None) -> ItemOutcomes:
        """It waits up to 20 s for the next item to end."""
        return cast(ItemOutcomes, self.client.read(self.ref, "file_outcomes", id, after))

    def outcomes(self, after: str | None = None, filter: Filter | None = None) -> Outcomes:
        return cast(Outcomes, self.client.read(self.ref, "outcomes", after, None, filter))

    def connect(self, ledger: str, mandate: Ref) -> Ref:
        """Returns the ledger's teller."""
        return cast(Ref, self.client.call(self.ref, "connect", ledger, mandate))

    def payee(self, member: str) -> Ref:
        """Returns a teller with which a leg can only pay into that member's ledger."""
        return cast(Ref, self.client.call(self.ref, "payee", member))

    def teller(self, ledger: str, debit: Accounts) -> Ref:
        return cast(Ref, self.client.call(self.ref, "teller", ledger, debit))


class Ledger(Recovering):
    """A ledger's root, or one of its readers."""

    def open_accounts(self, first: int, count: int, balance: int) -> int:
        """Returns how many were new."""
        return cast(int, self.client.call(self.ref, "open_accounts", first, count, balance))

    def balance(self, account: int) -> Balance:
        return cast(Balance, self.client.read(self.ref, "balance", account))

    def statement(self, after: str | None = None) -> Statement:
        return cast(Statement, self.client.read(self.ref, "statement", after))

    def freeze(self, account: int, what: Freeze = "all") -> Controls:
        return cast(Controls, self.client.call(self.ref, "freeze", account, what))

    def unfreeze(self, account: int) -> Controls:
        return cast(Controls, self.client.call(self.ref, "unfreeze", account))

    def close_account(self, account: int) -> Controls:
        return cast(Controls, self.client.call(self.ref, "close_account", account))

    def limit_account(self, account: int, limits: Limits) -> Controls:
        return cast(Controls, self.client.call(self.ref, "limit_account", account, limits))

    def controls(self, account: int) -> Controls:
        return cast(Controls, self.client.read(self.ref, "controls", account))

    def screen(self, screening: Screening) -> None:
        self.client.call(self.ref, "screen", screening)

    def end_screening(self) -> None:
        self.client.call(self.ref, "end_screening")

    def conflicts(self, after: str | None = None) -> Conflicts:
        return cast(Conflicts, self.client.read(self.ref, "conflicts", after))

    def dismiss(self, conflict: str) -> None:
        self.client.call(self.ref, "dismiss", conflict)

    def mandate(self, name: str, *, debit: Accounts, limit: int, credit: Accounts | None = None) -> Ref:
        terms = {"debit": debit, "credit": credit, "limit": limit}
        return cast(Ref, self.client.call(self.ref, "mandate", name, terms))
