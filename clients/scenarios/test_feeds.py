"""Whatever another bank can cause to appear in a feed, every library reads."""

import random
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress

from cluster import Cluster, eventually
from drive import COMMANDS, Driver

from vatkeep import Ref, Rejected

SEED = 34
EDGES = [2**bits + off for bits in (31, 32, 53, 63) for off in (-1, 0, 1)] + [2**64 - 2]
PIECES = [
    *"\0\n\r\x1f\x7f\x85\u2028\ufeff\uffff\U0001f4b6\U0010ffff\"\\'~/@ é",
    *['"$ref":', '{"$float":["1"]}', "$bytes", ":12345678901234567", "\\u0024", "\\ud800", "null"],
]
# A later one is given as this.
LAST_DEADLINE = {"java": 2**63 - 1, "typescript": 2**53 - 1}
# A typed row may leave other fields out.
NEEDED = {"rows", "id", "account", "amount", "deadline", "details", "payer", "payee", "payment", "positions"}
NEEDED |= {"reference", "name", "code", "reason", "data", "remittance", "end_to_end_id"}


def test_every_library_reads_what_another_bank_causes(tmp_path):
    with Cluster(tmp_path, kernels="banks") as cluster:
        lines = (line.split()[1].split("=") for line in (tmp_path / "banks.env").read_text().splitlines())
        refs, clients = {name: Ref(url) for name, url in lines}, [cluster.client(it) for it in range(3)]
        refs["CORE"], ids = cause_rows(random.Random(SEED), refs, *clients)
        reads = [
            (2, "Core", "CORE", "follow", None, 1000, True),
            *((2, "Core", "CORE", "look_up", id) for id in ids),
            (2, "Bank", "SOUTH", "follow", None),
            (2, "Bank", "SOUTH", "requests", 2, None),
            (2, "Bank", "SOUTH", "statement", 1, {"since": 0}, None),
            (2, "Bank", "SOUTH", "window_payments", 1, None),
            (2, "Bank", "SOUTH", "window", 1),
            (2, "Ledger", "SOUTH_LEDGER", "statement", None),
            (1, "Bank", "NORTH", "payment", 3, "far", False),
            (0, "Escrow", "ESCROW", "outcomes", None, {"since": 0}),
        ]
        truths = [read_plainly(clients[at], refs[vat], *call) for at, _, vat, *call in reads]
        assert {row["account"] for row in truths[0]["rows"]} >= set(EDGES)
        for language in COMMANDS:
            drivers = [Driver(cluster, language, cluster.addresses(it)) for it in range(3)]
            for (at, kind, vat, *call), truth in zip(reads, truths, strict=True):
                words = (
                    ["statement", refs[vat], None] if kind == "Ledger" else ["typed", refs[vat], kind, *call]
                )
                assert_same(drivers[at].do(*words), truth, language, call[0])


def read_plainly(client, ref, method, *args):
    return client.read(ref, method, *([args[0], None, args[1]] if method == "outcomes" else args))


def cause_rows(dice, refs, hub, north, south):
    """Gives South's core, and the IDs of the payments that have or feign details."""

    def text(most):
        pieces = "".join(dice.choices(PIECES, k=dice.randint(1, most)))
        return pieces.encode()[:most].decode(errors="ignore")

    south.call(refs["SOUTH"], "use_core", 1)
    core, ids, later = south.call(refs["SOUTH"], "core"), [], int(1000 * time.time()) + 600_000
    south.call(refs["SOUTH"], "set_aliases", [{"alias": "payer", "account": 2, "name": "Di"}])
    payee = {"ledger": "south", "account": 1}
    payer, teller = (hub.call(refs["ESCROW"], "teller", *it) for it in [("west", [[1, 1]]), ("south", [])])
    for nth, account in enumerate(EDGES):
        amount = dice.choice([1, 999])
        north.call(refs["NORTH_LEDGER"], "open_accounts", account, 1, 2**40)
        order = {"id": f"plain-{nth}", "account": account, "to": payee, "amount": 1, "reference": text(140)}
        assert north.call(refs["NORTH"], "pay", order)["outcome"] == "committed"

        request = {"id": f"ask-{nth}", "account": account, "payer": "payer@south", "expires": later}
        request |= {"amount": min(account, 2**63 - 1), "reference": text(140), "name": text(140)}
        assert north.call(refs["NORTH"], "request", request)["state"] == "open"

        holders = {side: {"account": text(500), "name": text(500)} for side in ("payer", "payee")}
        details = holders | {"end_to_end_id": text(500), "remittance": text(4000), "data": dice.randbytes(99)}
        order = {"id": f"offer-{nth}", "account": account, "to": "@south", "amount": amount}
        with ThreadPoolExecutor() as threads:
            terms = order | {"deadline": later, "details": details}
            paying = threads.submit(north.call, refs["NORTH"], "pay", terms)
            [offer] = eventually(lambda id=order["id"]: south.read(core, "look_up", id))
            verdict = {"code": text(35), "reason": text(256)} if nth % 2 else {}
            south.call(core, "answer", [{"key": offer["key"]} | verdict])
            assert paying.result()["outcome"] == ("refunded" if verdict else "committed")

        legs = [{"ledger": payer, "account": 1, "amount": -1}, {"ledger": teller, "account": 1, "amount": 1}]
        feigned = {"id": f"feigned-{nth}", "legs": legs, "reference": f"{'0' * 32}~{account}~details"}
        hub.call(refs["ESCROW"], "settle", feigned)
        ids += [order["id"], feigned["id"]]
        if nth % 2:
            south.call(refs["SOUTH"], "decline", 2, f"request~north~{request['id']}")

    order = {"id": "far", "account": 3, "to": payee, "amount": 1, "deadline": EDGES[-1]}
    with suppress(Rejected):
        north.call(refs["NORTH"], "pay", order)
    assert (
        north.call(refs["NORTH"], "pay", order | {"id": "last", "deadline": later})["outcome"] == "committed"
    )
    eventually(lambda: south.read(core, "follow", None, 1000)["rows"][-1]["id"] == "last")
    hub.call(refs["HUB"], "close_window", 1)
    return core, ids


def assert_same(read, truth, language, name):
    if isinstance(truth, dict):
        for field in truth.keys() | read.keys():
            if read.get(field) is not None or field in NEEDED:
                assert_same(read.get(field), truth.get(field), language, field)
    elif isinstance(truth, list):
        for item, true_item in zip(read, truth, strict=True):
            assert_same(item, true_item, language, name)
    elif name == "deadline" and truth is not None:
        assert read == min(truth, LAST_DEADLINE.get(language, truth)), language
    else:
        assert read == truth, (language, name)
