"""Short forms for the cases."""

import contextlib, os, signal

import net as rig
from net import *
from world import ARBITER, World, legs


def world(layout, balance=1000, **how):
    net = World(layout, **how, **({"copies": 3} if "--three" in sys.argv else {}))
    [it.call(it.ledger, "open_accounts", 1, 9, balance) for it in net.having("ledger")]
    return net


def settle(hub, id, payer, payee, amount, **more):
    """The outcome, or the error's text."""
    body = hub.ask(hub.desk, "settle", {"id": id, "legs": legs(hub.tellers, (*payer, -amount), (*payee, amount)), **more}, seconds=40)
    return " ".join(filter(None, map(body["result"].get, ("outcome", "code")))) if "result" in body else str(body)


def balances(bank, *accounts):
    return [bank.call(bank.ledger, "balance", it)["balance"] for it in accounts]


@contextlib.contextmanager
def on_0_6():
    new, rig.PROGRAM = rig.PROGRAM, os.environ["VATKEEP_0_6"]
    yield
    rig.PROGRAM = new


def upgrade_vats(kernel):
    for vat in sorted(kernel.vats, key=["ledger", "escrow", "hub", "bank"].index) if kernel.name != "registry" else ["directory"]:
        kernel.cli("vat", "upgrade", vat, f"example:{vat}")


def upgrade(net):
    for kernel in net.kernels:
        [it.kill(signal.SIGTERM) for it in kernel.copies], kernel.start(), kernel.whole()
    [upgrade_vats(it) for it in net.kernels]
