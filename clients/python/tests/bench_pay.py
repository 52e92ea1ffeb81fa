"""Times `pay_all` by alias and name, beside `pay` from 64 threads. Its argument is how many the list has."""

import sys
import time
from collections.abc import Callable, Sequence
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from tempfile import TemporaryDirectory

from cluster import Cluster

from vatkeep import Error, Ref
from vatkeep.payments import Bank, Order, Payment
from vatkeep.settlement import new_id

ACCOUNT = 900
OPENING = 10**9


def measure(name: str, count: int, pay: Callable[[list[Order]], Sequence[Payment | Error]]) -> None:
    orders: list[Order] = [
        {"id": new_id(), "account": ACCOUNT, "to": "bo@south", "name": "Bo Baker", "amount": 1}
        for _ in range(count)
    ]
    began, cpu_s = time.monotonic(), time.process_time()
    answers = pay(orders)
    seconds, cpu_s = time.monotonic() - began, time.process_time() - cpu_s
    for order, answer in zip(orders, answers, strict=True):
        assert not isinstance(answer, Error), answer
        assert (answer["id"], answer["outcome"]) == (order["id"], "committed"), answer
    print(f"{name}: {count / seconds:.0f} a second, with {1e6 * cpu_s / count:.0f} us of its own CPU each")


def main(count: int) -> None:
    with TemporaryDirectory() as directory, Cluster(Path(directory), "banks") as cluster:
        client, leader = cluster.client(1), cluster.leader(1)
        root, ledger = (Ref(cluster.operate(leader, "vat", "url", vat)) for vat in ("bank", "ledger"))
        client.call(ledger, "open_accounts", ACCOUNT, 1, OPENING)
        bank = Bank(client, root)
        with ThreadPoolExecutor(64) as threads:
            measure("pay", count // 20, lambda orders: list(threads.map(bank.pay, orders)))
        measure("pay_all", count, bank.pay_all)
        funds = client.read(ledger, "balance", ACCOUNT)
        assert funds["balance"] - funds["held"] == OPENING - count - count // 20, funds


if __name__ == "__main__":
    main(int(sys.argv[1]) if sys.argv[1:] else 100_000)
