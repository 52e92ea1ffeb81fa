"""Sets up a directory, three hubs and three banks, runs the load, and reads what it left."""

import itertools
import threading

import judge
from bursts import Burster, PayBurster
from clients import EMPTY, LIMIT, OPENING, RICH, SHARED, SPARE, TREASURY, Client, close_windows, follow
from cores import Core, CoreClient
from faults import adopt_governors, kernel_settings, prepare_faults, storm
from files import Clerk, hire
from net import ROOT, Kernel, Ref, Scheme, each, now, sleep, until
from record import ARGS, EVENTS, PATIENCE_S, ask, insist, note, save


def set_up() -> Scheme:
    # West's hub is beside its bank, so its payments within that bank need a witness.
    net = Scheme(("north", "south", "west"), ("centre", "spare", "west"), LIMIT, **kernel_settings())
    net.sent, net.paid, net.asked = [], [], []
    net.spare, net.files, net.moving = itertools.count(), itertools.count(), threading.Lock()
    adopt_governors(net, "--directory", "registry/directory")

    def furnish(it: Kernel) -> None:
        it.deploy("tracer", ROOT / "lab/known/rig/tracer.wasm")
        if ARGS.libraries:
            from libraries import Libraries

            it.libraries = Libraries(it, PATIENCE_S)
        if it in net.banks:
            for first, count, balance in (
                (1, SHARED, OPENING),
                (TREASURY, 2, 10**6),
                (RICH, SPARE, 1000),
                (EMPTY, SPARE, 0),
            ):
                it.call(it.ledger, "open_accounts", first, count, balance)
            it.call(
                it.bank,
                "set_aliases",
                [{"alias": f"a{n}", "account": n, "name": f"Holder {n}"} for n in range(1, SHARED + 1)],
            )
            it.deploy("screen", "example:screen")
            it.call(
                it.ledger, "screen", {"hook": it.address.replace("/bank", "/screen"), "credits": [[100, 100]]}
            )
            it.feed = Ref(it.call(it.ledger, "reader"))
        if it in net.hubs:
            it.desk = Ref(it.call(it.escrow, "desk"))
            it.doomed = [
                Ref(it.call(it.escrow, "teller", "north", [[TREASURY, TREASURY]])) for _ in range(12)
            ]
        it.readers = {
            vat: [Ref(it.call(getattr(it, vat), "reader")) for _ in range(6)]
            for vat in ("bank", "ledger", "hub", "escrow")
            if hasattr(it, vat)
        }

    each(furnish, net.parties)
    net.cores = each(Core, net.banks) if ARGS.core_clients else []
    each(hire, net.banks if ARGS.clerks else [])
    if ARGS.linked:
        hubs = [it.addresses["hub"] for it in net.hubs]
        each(lambda it: it.call(it.hub, "link", hubs), net.hubs)
        for bank, hub in zip(net.banks, hubs, strict=True):
            bank.call(bank.bank, "join_scheme", hub, hubs)
    prepare_faults(net)
    return net


def files_at(hub: Kernel) -> dict:
    sendings = (it for it in EVENTS if it.get("method") == "submit_file" and it["kernel"] == hub.name)
    return {id: hub.call(hub.desk, "file", id) for id in {it["args"][0]["id"] for it in sendings}}


def final_state(net: Scheme) -> dict:
    def is_quiet() -> bool:
        # An item that waits to be tried again is in no list of settlements.
        busy = any(file and not file["done"] for it in net.hubs for file in files_at(it).values())
        busy = busy or any(it.call(it.escrow, "unfinished")["rows"] for it in net.hubs)
        busy = busy or not all(it.is_quiet for it in net.cores)
        return not busy and not any(
            it.call(it.bank, how, n)["rows"]
            for it in net.banks
            for n in range(1, SHARED + 1)
            for how in ("queued", "requests")
        )

    state = {"quiet": bool(until(is_quiet, 90, 1)), "banks": {}, "hubs": {}, "kernels": {}}
    sleep(7)  # The longest pause of a queue
    patience = now() + 310  # A hub waits five minutes for payments that every party has lost.
    ops = [it for it in EVENTS if it["e"] == "op"]
    for it in net.banks:
        lines = it.rows(it.ledger, "statement")
        used = {line["account"] for line in lines if line["id"]}
        state["banks"][it.name] = {
            name: it.rows(it.ledger, name) for name in ("balances", "holds", "mandates", "conflicts")
        } | {
            "lines": lines,
            "statements": {n: it.rows(it.bank, "statement", n, None) for n in used},
            "queues": {n: it.rows(it.bank, "queued", n) for n in used},
        }
        for terms in {
            op["args"][0]["id"]: op["args"][0]
            for op in reversed(ops)
            if op["method"] == "request" and op["kernel"] == it.name
        }.values():
            ask(it, "bank", "request", terms, last=True)
    if ARGS.linked:
        # A close that was cut short must be repeated.
        first = net.hubs[0]
        if last := until(lambda: first.ask(first.hub, "window").get("result"), patience - now(), 2):
            insist(first, "hub", "close_window", last["number"])
    for hub in net.hubs:
        state["hubs"][hub.name] = found = {
            "outcomes": hub.rows(hub.escrow, "outcomes"),
            "name": hub.call(hub.escrow, "name"),
            "windows": [],
        }
        found["files"] = files_at(hub)
        until(lambda hub=hub: "result" in hub.ask(hub.hub, "window"), patience - now(), 2)
        if "result" not in (body := hub.ask(hub.hub, "window")):
            found["unavailable"] = body
            continue
        for it in [] if ARGS.linked else net.banks:
            it.call(it.bank, "join", hub.addresses["hub"])
        for number in range(1, body["result"]["number"] + 1):
            found["windows"].append(
                hub.call(hub.hub, "window", number)
                | {"payments": {it.name: it.rows(it.bank, "window_payments", number) for it in net.banks}}
            )
    for it in net.kernels:
        # It may be the first to learn of a peer's new incarnation, and then is unfinished.
        it.cli("audit", check=False)
        state["kernels"][it.name] = {
            "check": it.cli("check", check=False),
            "audit": it.cli("audit", check=False),
            "running": [copy.runs for copy in it.copies],
        }
    state["bumps"] = {it.name: it.call(it.tracer, "bumps") for it in net.parties}
    return state


def case() -> tuple[bool, str]:
    net, over = set_up(), threading.Event()
    followers = [
        threading.Thread(target=follow, args=(it, vat, over), daemon=True)
        for it in net.banks
        for vat in ("feed", "bank")
    ]
    followers += [
        threading.Thread(target=job, args=(over,), daemon=True)
        for it in net.cores
        for job in (it.follow, it.repeat)
    ]
    for it in followers:
        it.start()
    jobs = [Client(net, n).run for n in range(ARGS.clients)] + [
        Client(net, 100 + n).run_slow for n in range(12)
    ]
    jobs += [Burster(net, 200 + n).run for n in range(ARGS.bursts)]
    jobs += [PayBurster(net, 300 + n).run for n in range(ARGS.pay_bursts)]
    jobs += [CoreClient(net, 400 + n).run for n in range(ARGS.core_clients)]
    jobs += [Clerk(net, 500 + n).run for n in range(ARGS.clerks)]
    storm(net, jobs + [lambda it=it: close_windows(it) for it in net.hubs])
    try:
        note("state", **final_state(net))
    except Exception as error:
        note("no state", error=repr(error)[:2000])
    over.set()
    until(lambda: not any(it.is_alive() for it in followers), 45)
    return judge.report(judge.read(save()))
