"""Typed methods for the shipped bank, hub and screen. Times are milliseconds since the Unix epoch."""

from collections.abc import Iterable, Sequence
from dataclasses import dataclass
from typing import Literal, TypedDict, cast

from ._client import Client
from ._errors import Error
from ._values import Ref
from .settlement import Accounts, Entry, Party


class _Alias(TypedDict):
    alias: str
    account: int
    name: str


class Alias(_Alias, total=False):
    reveal: Literal["name", "name_if_close", "match", "nothing"]
    moved_from: int


class _Checked(TypedDict):
    result: Literal["match", "close_match", "no_match", "unchecked"]


class Checked(_Checked, total=False):
    name: str


class _Queueing(TypedDict):
    deadline: int


class Queueing(_Queueing, total=False):
    """A higher `priority`, up to 255, is paid first."""

    priority: int


class Holder(TypedDict):
    """`account` is text, such as an IBAN."""

    account: str
    name: str


class _Details(TypedDict):
    payer: Holder
    payee: Holder


class Details(_Details, total=False):
    """Up to 8,192 bytes in all. Only `return_payment` sets `return_of`."""

    end_to_end_id: str | None
    remittance: str | None
    data: bytes
    return_of: str


class _Terms(TypedDict):
    id: str
    account: int
    amount: int


class _Order(_Terms):
    to: str | Party


class Order(_Order, total=False):
    """`to` may be `ALIAS@BANK`. With a `name`, it is paid only if the alias is in that name."""

    reference: str
    name: str
    queue: Queueing
    may_wait: bool
    deadline: int
    details: Details


class _Payment(_Terms):
    outcome: Literal["requested", "queued", "pending", "committed", "refunded", "refused"]
    payee: Party


class Payment(_Payment, total=False):
    reference: str
    name: str
    deadline: int
    priority: int
    code: str
    reason: str


class Payments(TypedDict):
    rows: list[Payment]
    next: str | None


class _Return(TypedDict):
    payment: str
    account: int


class Return(_Return, total=False):
    """By default it is part 1, and for all that is left. A repeat of a part returns nothing more."""

    amount: int
    part: int
    reference: str
    payer: Party
    deadline: int
    details: Details


class _Request(_Terms):
    payer: str
    expires: int


class Request(_Request, total=False):
    """`payer` is `ALIAS@BANK`. The `account` and the `name` are the payee's."""

    reference: str
    name: str


class RequestStatus(TypedDict):
    state: Literal["open", "paid", "declined", "expired", "failed"]
    terms: Request


class _Notice(TypedDict):
    number: int
    at: int


class Notice(_Notice, total=False):
    payment: Payment
    request: RequestStatus


class _Notices(TypedDict):
    rows: list[Notice]
    next: str
    more: bool


class Notices(_Notices, total=False):
    """After a restore, the rows after the number `last_shared` come anew."""

    last_shared: int


class _AccountStatement(TypedDict):
    rows: list[Entry]
    next: str | None


class AccountStatement(_AccountStatement, total=False):
    whole_since: int


class Period(TypedDict, total=False):
    since: int
    before: int


class Position(TypedDict):
    """`net` is what the other members owe it."""

    ledger: str
    currency: str | None
    net: int


class Window(TypedDict):
    number: int
    closed: int | None
    positions: list[Position]


class _Netted(TypedDict):
    id: str
    amount: int


class Netted(_Netted, total=False):
    payer: Party


class WindowPayments(TypedDict):
    rows: list[Netted]
    next: int | None


class _Placed(TypedDict, total=False):
    ledger: str


class Agreed(_Placed):
    """A leg of an exchange, at a screened account."""

    currency: str | None
    account: int
    amount: int


@dataclass(frozen=True)
class Bank:
    """A bank's root, or one of its readers."""

    client: Client
    ref: Ref

    def join(self, hub: str) -> None:
        self.client.call(self.ref, "join", hub)

    def use_core(self, account: int) -> None:
        self.client.call(self.ref, "use_core", account)

    def core(self) -> Ref:
        """For `vatkeep.cores.Core`."""
        return cast(Ref, self.client.call(self.ref, "core"))

    def payer(self, accounts: Accounts, holders: Sequence[str] | None = None) -> Ref:
        """It has only `pay`. With `holders`, it pays only from those accounts of a core."""
        return cast(Ref, self.client.call(self.ref, "payer", accounts, holders))

    def revoke_given(self, given: Ref) -> None:
        self.client.call(self.ref, "revoke_given", given)

    def set_aliases(self, aliases: Sequence[Alias]) -> None:
        self.client.call(self.ref, "set_aliases", aliases)

    def remove_aliases(self, aliases: list[str]) -> None:
        self.client.call(self.ref, "remove_aliases", aliases)

    def check_payee(self, to: str, name: str | None = None) -> Checked:
        return cast(Checked, self.client.read(self.ref, "check_payee", to, name))

    def pay(self, order: Order) -> Payment:
        """Save its ID first: to repeat an order under its ID never pays twice."""
        return cast(Payment, self.client.call(self.ref, "pay", order, repeatable=True))

    def pay_all(self, orders: Iterable[Order]) -> list[Payment | Error]:
        """As `pay` for each, side by side and in any order. An error stands in its payment's place."""
        return self.client.call_all(self.ref, "pay", ((order,) for order in orders))

    def payment(self, account: int, id: str, wait: bool = False) -> Payment | None:
        """With `wait`, it waits up to 20 s for an open one to end."""
        return cast(Payment | None, self.client.read(self.ref, "payment", account, id, wait))

    def queued(self, account: int, after: str | None = None) -> Payments:
        return cast(Payments, self.client.read(self.ref, "queued", account, after))

    def cancel(self, account: int, id: str) -> Payment:
        return cast(Payment, self.client.call(self.ref, "cancel", account, id, repeatable=True))

    def return_payment(self, terms: Return) -> Payment:
        return cast(Payment, self.client.call(self.ref, "return_payment", terms, repeatable=True))

    def request(self, request: Request) -> RequestStatus:
        """A repeat says how it stands."""
        return cast(RequestStatus, self.client.call(self.ref, "request", request, repeatable=True))

    def requests(self, account: int, after: str | None = None) -> Payments:
        return cast(Payments, self.client.read(self.ref, "requests", account, after))

    def accept(self, account: int, id: str) -> Payment:
        return cast(Payment, self.client.call(self.ref, "accept", account, id, repeatable=True))

    def decline(self, account: int, id: str) -> Payment:
        return cast(Payment, self.client.call(self.ref, "decline", account, id, repeatable=True))

    def statement(
        self, account: int, period: Period | None = None, after: str | None = None
    ) -> AccountStatement:
        return cast(AccountStatement, self.client.read(self.ref, "statement", account, period, after))

    def balance_at(self, account: int, time: int) -> int:
        return cast(int, self.client.read(self.ref, "balance_at", account, time))

    def currency(self) -> str | None:
        return cast(str | None, self.client.read(self.ref, "currency"))

    def follow(self, after: str | None = None) -> Notices:
        """It waits up to 20 s for a notice."""
        return cast(Notices, self.client.read(self.ref, "follow", after))

    def window(self, number: int | None = None) -> Window:
        """With no number, the open one."""
        return Hub(self.client, self.ref).window(number)

    def window_payments(self, number: int, after: int | None = None) -> WindowPayments:
        return cast(WindowPayments, self.client.read(self.ref, "window_payments", number, after))


@dataclass(frozen=True)
class Hub:
    """A hub's root, or one of its readers."""

    client: Client
    ref: Ref

    def admit(self, ledger: str, bank: str) -> None:
        """`bank` is that vat's address."""
        self.client.call(self.ref, "admit", ledger, bank)

    def expel(self, ledger: str) -> None:
        self.client.call(self.ref, "expel", ledger)

    def close_window(self, number: int) -> Window:
        return cast(Window, self.client.call(self.ref, "close_window", number))

    def window(self, number: int | None = None) -> Window:
        """With no number, the open one."""
        return cast(Window, self.client.read(self.ref, "window", number))

    def window_of(self, id: str, payer: Party | None = None) -> int | None:
        """The `payer` is needed if several have paid under the ID."""
        return cast(int | None, self.client.read(self.ref, "window_of", id, payer))


@dataclass(frozen=True)
class Screen:
    """A screen's root."""

    client: Client
    ref: Ref

    def agree(self, id: str, legs: Sequence[Agreed], until: int) -> None:
        self.client.call(self.ref, "agree", id, legs, until)
