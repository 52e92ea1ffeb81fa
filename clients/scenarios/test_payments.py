"""The typed methods of every library for ordinary payments, files, outcomes and recovery."""

import time

import pytest
from cluster import Cluster
from drive import COMMANDS, Driver, Failed

from vatkeep import Ref


class Vat:
    def __init__(self, driver, kind, ref):
        self.driver, self.kind, self.ref = driver, kind, ref

    def __getattr__(self, method):
        return lambda *args: self.driver.do("typed", self.ref, self.kind, method, *args)


def test_each_library_in_turn_uses_one_scheme(tmp_path):
    with Cluster(tmp_path, kernels="banks") as cluster:
        lines = (line.split()[1].split("=") for line in (tmp_path / "banks.env").read_text().splitlines())
        refs = {name: Ref(url) for name, url in lines}
        refs["SCREEN"] = Ref(cluster.operate(2, "vat", "deploy", "screen", "example:screen"))
        for turn, language in enumerate(COMMANDS, 1):
            at = [Driver(cluster, language, cluster.addresses(kernel)) for kernel in range(3)]
            hub, escrow = Vat(at[0], "Hub", refs["HUB"]), Vat(at[0], "Escrow", refs["ESCROW"])
            north, south = Vat(at[1], "Bank", refs["NORTH"]), Vat(at[2], "Bank", refs["SOUTH"])
            ledger, screen = Vat(at[2], "Ledger", refs["SOUTH_LEDGER"]), Vat(at[2], "Screen", refs["SCREEN"])
            account, later = 2 + turn, int(1000 * time.time()) + 3_600_000
            pay(north, south, language, account, later)
            control(ledger, screen, south, language, account, later)
            pay_a_file(escrow, language)
            net(hub, escrow, north, language, turn)
            for party in [escrow, ledger]:
                recover(party)


def test_each_library_in_turn_is_both_banks_core(tmp_path):
    with Cluster(tmp_path, kernels="banks") as cluster:
        lines = (line.split()[1].split("=") for line in (tmp_path / "banks.env").read_text().splitlines())
        refs, cursors = {name: Ref(url) for name, url in lines}, {}
        for language in COMMANDS:
            at = [Driver(cluster, language, cluster.addresses(kernel)) for kernel in (1, 2)]
            banks = [Vat(at[0], "Bank", refs["NORTH"]), Vat(at[1], "Bank", refs["SOUTH"])]
            for bank in banks:
                bank.use_core(1)
            north, south = (Vat(bank.driver, "Core", bank.core()) for bank in banks)
            payer = Vat(at[0], "Core", banks[0].payer([[1, 1]], ["DE1"]))
            pay_through_cores(north, south, payer, language, cursors)
            banks[0].revoke_given(payer.ref)
            with pytest.raises(Failed):
                payer.pay({"id": "revoked", "account": 1, "to": "bo@south", "amount": 1})


def pay_through_cores(north, south, payer, id, cursors):
    def answer(core, name, verdict, *call):
        paying, offers = call[0].driver.begin("typed", call[0].ref, "Core", *call[1:]), []
        while not offers:
            page = core.follow(cursors.get(name), None, False)
            cursors[name], offers = page["next"], [row for row in page["rows"] if row["event"] == "offered"]
        assert core.answer([{"key": offers[0]["key"]} | verdict]) == ["declined" if verdict else "accepted"]
        return offers[0]["details"], paying.result()

    assert north.terms() | {"upgraded": 0} == {"account": 1, "currency": "EUR", "upgraded": 0}
    details = {"payer": {"account": "DE1", "name": "अनिता"}, "payee": {"account": "FR2", "name": "Bo"}}
    details |= {"end_to_end_id": "e2e", "remittance": "किराया", "data": b"\0\xff"}
    timely = {"account": 1, "deadline": int(1000 * time.time()) + 600_000}
    order = timely | {"id": id, "to": "@south", "amount": 500, "details": details}
    offered, paid = answer(south, "south", {}, payer, "pay", order)
    assert (offered, paid["outcome"]) == (details, "committed")
    assert [(it["state"], it["amount"], it["details"]) for it in north.look_up(id)] == [
        ("committed", 500, details)
    ]
    offered, paid = answer(
        north, "north", {"code": "AC04"}, south, "return_payment", timely | {"payment": id}
    )
    assert (offered["return_of"], offered["payee"], paid["code"]) == (id, details["payer"], "AC04")


def pay(north, south, id, account, later):
    south.set_aliases([{"alias": id, "account": account, "name": "Di Dyer", "reveal": "name_if_close"}])
    assert north.check_payee(f"{id}@south", "Di Dyar") == {"result": "close_match", "name": "Di Dyer"}
    order = {"id": id, "account": account, "to": f"{id}@south", "amount": 500, "name": "Di Dyer"}
    assert north.pay(order)["payee"] == {"ledger": "south", "account": account}
    assert south.return_payment({"payment": id, "account": account, "amount": 30})["outcome"] == "committed"

    huge = {"id": f"{id}-huge", "amount": 2**60 + 1, "queue": {"deadline": later, "priority": 7}}
    assert north.pay(order | huge)["outcome"] == "queued"
    assert [(row["amount"], row["priority"]) for row in north.queued(account, None)["rows"]] == [
        (2**60 + 1, 7)
    ]
    assert north.cancel(account, huge["id"])["code"] == "cancelled"
    assert north.payment(account, huge["id"], True)["outcome"] == "refunded"

    for answer, state in [(south.accept, "paid"), (south.decline, "declined")]:
        request = {"id": id + state, "account": account, "payer": order["to"], "amount": 4, "expires": later}
        assert north.request(request)["state"] == "open"
        answer(account, south.requests(account, None)["rows"][0]["id"])
        assert north.request(request)["state"] == north.follow(None)["rows"][-1]["request"]["state"] == state

    south.remove_aliases([id])
    with pytest.raises(Failed) as refusal:
        north.check_payee(order["to"], None)
    assert refusal.value.data == {"code": "no_alias", "repeat": False}
    lines = north.statement(account, {"since": 0}, None)["rows"]
    assert [line["amount"] for line in lines] == [1_000_000, -500, 30, 4]
    assert (north.balance_at(account, later), north.currency()) == (999_534, "EUR")


def net(hub, escrow, north, id, number):
    assert hub.window(None)["closed"] is None
    assert [position["net"] for position in hub.close_window(number)["positions"]] == [-466, 466, 0]
    assert north.window(number)["positions"] == [{"ledger": "north", "currency": "EUR", "net": -466}]
    payer = {"ledger": "north", "account": 2 + number}
    assert escrow.status_of(id, payer)["payer"] == payer
    netted = north.window_payments(hub.window_of(id, payer), None)["rows"]
    assert {"id": id, "payer": payer, "amount": -500} in netted
    hub.expel("north")
    with pytest.raises(Failed, match="not admitted"):
        north.window(None)
    hub.admit("north", north.driver.call(north.ref, "address"))
    north.join(hub.driver.call(hub.ref, "address"))


def control(ledger, screen, south, id, account, later):
    def code(step):
        order = {"id": id + step, "account": account, "to": {"ledger": "south", "account": 1}}
        return south.pay(order | {"amount": 1_000_466}).get("code")

    assert (ledger.freeze(account, "debits")["frozen"], code("1")) == ("debits", "frozen")
    ledger.unfreeze(account)
    ledger.limit_account(account, {"payment": 2**60 + 1, "day_starts_ms": 0})
    hook = screen.driver.call(screen.ref, "address")
    ledger.screen({"hook": hook, "credits": [], "debits": [[account, account]]})
    screen.agree(id + "3", [{"currency": "EUR", "account": account, "amount": -1_000_466}], later)
    assert (code("2"), code("3")) == ("screened", None)
    ledger.end_screening()
    assert ledger.close_account(account)["closed"]
    assert ledger.controls(account)["limits"]["payment"] == 2**60 + 1
    ledger.dismiss("none")
    assert ledger.conflicts(None)["rows"] == []


def pay_a_file(escrow, id):
    teller = escrow.driver.do("teller", escrow.ref, "west", 1)
    file = {"id": id, "payer": {"ledger": teller, "account": 1}, "ledgers": [teller], "first": 0}
    assert escrow.submit_file(file | {"items": [[0, 2, 5, "March"], [0, 99, 5, None]]})["received"] == 2
    rows, after = [], 0
    while after is not None:
        page = escrow.file_outcomes(id, after)
        rows, after = rows + page["rows"], page["next"]
    assert [(row["outcome"], row.get("code")) for row in rows] == [
        ("committed", None),
        ("refunded", "no_account"),
    ]
    assert escrow.file(id)["committed"] == 1
    outcomes = {row["id"]: row for row in escrow.outcomes(None, {"since": 0})["rows"]}
    assert outcomes[f"{id}/0"]["legs"][1] == {"leg": 1, "ledger": "west", "account": 2, "amount": 5}


def recover(party):
    recovery = party.recovery()
    assert (recovery["open"], recovery["waits_for"]) == (True, [])
    party.enrol(recovery["directory"], party.recovery_key())
    party.open_without("directory")
    with pytest.raises(Failed, match=r"Rejected Threw.*nobody"):
        party.gone("nobody")
