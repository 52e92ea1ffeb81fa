"""The Python library's driver. drive.py says what a driver does."""

import os
import random
import ssl
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor

from vatkeep import PENDING, Client, Error
from vatkeep._values import dumps, loads
from vatkeep.cores import Core
from vatkeep.payments import Bank, Hub, Screen
from vatkeep.settlement import Escrow, Ledger, new_id

timeout_ms, authority, *addresses = sys.argv[1:]
tls = ssl.create_default_context(cafile=authority) if authority else None
parent = os.environ.get("TRACEPARENT")
client = Client(addresses, timeout_s=int(timeout_ms) / 1000, tls=tls, traceparent=lambda: parent)
printing = threading.Lock()


def settle(escrow, id, payer, payee, account, amount):
    legs = [
        {"ledger": payer, "account": account, "amount": -amount},
        {"ledger": payee, "account": account, "amount": amount},
    ]
    return Escrow(client, escrow).settle({"id": id, "legs": legs, "reference": "rent"})


def load(escrow, payer, payee, accounts, ms):
    count, longest, now = 0, 0, time.monotonic()
    end = now + ms / 1000
    while (began := now) < end:
        status = settle(escrow, new_id(), payer, payee, random.randint(1, accounts), 1)
        now = time.monotonic()
        count, longest = count + (status["outcome"] == "committed"), max(longest, now - began)
    return [count, int(1000 * longest)]


KINDS = {kind.__name__: kind for kind in [Bank, Core, Escrow, Hub, Ledger, Screen]}
OPERATIONS = {
    "call": lambda target, method, args, key: client.call(target, method, *args, key=key),
    "read": lambda target, method, args: client.read(target, method, *args),
    "outcome": lambda target, key: client.outcome(target, key) if key else client.promise(target),
    "is_pending": lambda target, key: (
        PENDING is (client.outcome(target, key, wait=False) if key else client.promise(target, wait=False))
    ),
    "pin": client.pin,
    "revoke": client.revoke,
    "restored": lambda: client.restored and {"from": client.restored.from_ms, "at": client.restored.at_ms},
    "new_id": new_id,
    "open_accounts": lambda ledger, *rest: Ledger(client, ledger).open_accounts(*rest),
    "mandate": lambda ledger, last, limit: Ledger(client, ledger).mandate(
        "hub", debit=[(1, last)], limit=limit
    ),
    "balance": lambda ledger, account: Ledger(client, ledger).balance(account),
    "statement": lambda ledger, after: Ledger(client, ledger).statement(after),
    "connect": lambda escrow, name, mandate: Escrow(client, escrow).connect(name, mandate),
    "teller": lambda escrow, name, last: Escrow(client, escrow).teller(name, [(1, last)]),
    "status": lambda escrow, id: Escrow(client, escrow).status(id),
    "typed": lambda ref, kind, method, *args: getattr(KINDS[kind](client, ref), method)(*args),
    "settle": settle,
    "load": load,
}


def answer(number, operation, *args):
    try:
        line = [number, OPERATIONS[operation](*args), None]
    except Error as error:
        line = [number, error.data, [type(error).__name__, error.code, error.effect.value, str(error)]]
    with printing:
        print(dumps(line).decode(), flush=True)


with ThreadPoolExecutor(64) as threads:
    for request in sys.stdin.buffer:
        threads.submit(answer, *loads(request)).add_done_callback(lambda done: done.result())
