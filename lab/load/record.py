"""The load's flags, and its record of requests and faults."""

import argparse
import gzip
import json
import pathlib
import threading
import uuid
from typing import Any

from net import ROOT, Kernel, Ref, data, now, sleep, wall

flags = argparse.ArgumentParser(
    description="Banks, hubs and escrows under load and faults. README.md explains the flags."
)
flags.add_argument("--record", help="where to keep it")
flags.add_argument("--faults", default="plain", help="families, with commas; or none")
for name, default in {
    "seed": 1,
    "copies": 1,
    "seconds": 60,
    "clients": 12,
    "bursts": 0,
    "pay-bursts": 0,
    "core-clients": 0,
    "clerks": 0,
    "cores": 0,
    "items": 20,
    "limit": 10**9,
}.items():
    flags.add_argument(f"--{name}", type=int, default=default)
flags.add_argument("--linked", action="store_true", help="one scheme, whose banks move singly")
flags.add_argument("--tight", action="store_true", help="tiny outboxes and queues")
flags.add_argument("--libraries", action="store_true", help="call through the client libraries")
ARGS = flags.parse_args()
FAMILIES = ARGS.faults.split(",")
PATIENCE_S = 240
EVENTS, STOP = [], threading.Event()


def note(kind: str, /, **fields: Any) -> dict:
    EVENTS.append(event := {"e": kind, "t0": now(), **fields})
    return event


def ask(
    kernel: Kernel,
    vat: str,
    method: str,
    *args: Any,
    key: str | None = None,
    target: Ref | None = None,
    **tags: Any,
) -> dict:
    """One recorded request. `t0` is taken before its first byte, and `t1` after its final answer."""
    given, key, tries, target = key, key or uuid.uuid4().hex, [], target or getattr(kernel, vat)
    event = note(
        "op", kernel=kernel.name, vat=vat, method=method, args=args, key=key, tries=tries, wall=wall(), **tags
    )
    if ARGS.libraries:
        event["language"] = kernel.libraries.language(key)
        body = kernel.libraries.ask(event["language"], target, method, *args, key=given)
    else:
        body = kernel.ask(target, method, *args, key=key, tries=tries, seconds=PATIENCE_S)
    event.update(t1=now(), body=body)
    return body


def insist(*words: Any, **tags: Any) -> dict:
    """As the documents say: while an error says `repeat`, again under a new key."""
    for _ in range(300):
        if not data(body := ask(*words, **tags)).get("repeat"):
            break
        sleep(0.5)
    return body


def save() -> pathlib.Path:
    path = ROOT / ARGS.record if ARGS.record else pathlib.Path("record.gz")
    with gzip.open(path, "wt") as file:
        file.writelines(json.dumps(dict(it)) + "\n" for it in list(EVENTS))
    return path
