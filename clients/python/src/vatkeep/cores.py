"""Typed methods for a bank whose accounts are in its own core. Times are Unix milliseconds."""

from collections.abc import Sequence
from dataclasses import dataclass
from typing import Literal, TypedDict, cast

from ._client import Client
from ._values import Ref
from .payments import Bank, Details, Order, Payment, Return


class _Told(TypedDict):
    key: str
    direction: Literal["in", "out"]
    id: str
    bank: str
    account: int
    amount: int


class _Explained(_Told, total=False):
    """`bank` is the other one, and `account` the ledger's account that pays."""

    deadline: int
    code: str
    reason: str
    details: Details


State = Literal["offered", "accepted", "declined", "committed", "released", "too_old", "unknown"]


class CorePayment(_Explained):
    state: State


class _CoreRow(_Explained):
    number: int
    at: int
    event: Literal["offered", "committed", "released"]


class CoreRow(_CoreRow, total=False):
    """Its `key` and `event` may come again. One with no `deadline` is money that moved with no offer."""

    reference: str


class _CorePage(TypedDict):
    rows: list[CoreRow]
    next: str
    more: bool


class CorePage(_CorePage, total=False):
    """With `last_shared`, the bank has been restored: answer again each offer that has no end."""

    last_shared: int
    own_name: str


class _Verdict(TypedDict):
    key: str


class Verdict(_Verdict, total=False):
    """With no `code`, the offer is accepted."""

    code: str | None
    reason: str | None


class CoreTerms(TypedDict):
    account: int
    currency: str | None


@dataclass(frozen=True)
class Core:
    """What a bank's `core` gives. What its `payer` gives has only `pay`."""

    client: Client
    ref: Ref

    def pay(self, order: Order) -> Payment:
        return Bank(self.client, self.ref).pay(order)

    def terms(self) -> CoreTerms:
        return cast(CoreTerms, self.client.read(self.ref, "terms"))

    def return_payment(self, terms: Return) -> Payment:
        return Bank(self.client, self.ref).return_payment(terms)

    def follow(self, after: str | None = None, limit: int | None = None, whole: bool = False) -> CorePage:
        """It waits up to 20 s for a row. An end has details only if `whole` is true."""
        return cast(CorePage, self.client.read(self.ref, "follow", after, limit, whole))

    def answer(self, verdicts: Sequence[Verdict]) -> list[State]:
        """Up to 1,000. The first verdict on an offer stands."""
        return cast(list[State], self.client.call(self.ref, "answer", verdicts, repeatable=True))

    def look_up(self, id: str) -> list[CorePayment]:
        """A bank's root and its readers have this too."""
        return cast(list[CorePayment], self.client.read(self.ref, "look_up", id))
