"""Many calls at once."""

import signal
from collections.abc import Iterator
from pathlib import Path

import pytest
from cluster import Cluster

from vatkeep import Error, OutcomeUnknown, Ref, Refused, Rejected
from vatkeep.payments import Bank, Order


@pytest.mark.parametrize("fault", [None, signal.SIGKILL, signal.SIGSTOP])
def test_each_of_a_list_is_paid_once_and_has_its_own_answer(
    tmp_path: Path, fault: signal.Signals | None
) -> None:
    with Cluster(tmp_path, "banks", copies=3 if fault else 1) as cluster:
        client, leader = cluster.client(1), cluster.leader(1)
        bank, ledger = (Ref(cluster.operate(leader, "vat", "url", vat)) for vat in ("bank", "ledger"))
        client.call(ledger, "open_accounts", 900, 1, 10**6)

        def orders() -> Iterator[Order]:
            for nth in range(3000):
                if fault and nth == 2500:
                    cluster.signal(leader, fault)
                    if fault == signal.SIGSTOP:
                        cluster.callback(cluster.signal, leader, signal.SIGCONT)
                to = {7: "nobody@south", 8: "x" * 100_000}.get(nth, "bo@south")
                yield {"id": f"bill-{nth}", "account": 900, "to": to, "amount": 1 + nth % 5}

        answers = Bank(client, bank).pay_all(orders())
        errors = {nth: it for nth, it in enumerate(answers) if isinstance(it, Error)}
        assert all(isinstance(it, Rejected) for it in errors.values())
        assert errors.pop(7).data["code"] == "no_alias"
        assert errors.pop(8).data is None
        # A bank may tell a call to repeat after a failover.
        for nth, error in errors.items():
            assert fault
            assert error.data["repeat"], error
            order: Order = {"id": f"bill-{nth}", "account": 900, "to": "bo@south", "amount": 1 + nth % 5}
            answers[nth] = Bank(client, bank).pay(order)
        paid = [(it["id"], it["outcome"]) for it in answers if not isinstance(it, Error)]
        assert paid == [(f"bill-{nth}", "committed") for nth in range(3000) if nth not in (7, 8)]
        assert client.read(ledger, "balance", 900)["balance"] == 10**6 - (9000 - 3 - 4)


def test_a_list_ends_if_its_kernel_is_down(tmp_path: Path) -> None:
    with Cluster(tmp_path, 1) as cluster:
        client, probe = cluster.client(timeout_s=0.2), cluster.deploy_probe()
        cluster.kill(0)
        answers = client.call_all(probe, "echo", [(object(),), *((nth,) for nth in range(50_000))])
        assert len(answers) == 50_001
        assert all(isinstance(it, Error) for it in answers)
        assert [(type(it), it.code) for it in (answers[0], answers[-1])] == [
            (Refused, "BadRequest"),
            (Refused, "TimedOut"),
        ]


def test_calls_that_were_open_when_their_kernel_died_share_one_time_limit(tmp_path: Path) -> None:
    with Cluster(tmp_path, 1) as cluster:
        client, probe = cluster.client(timeout_s=0.2), cluster.deploy_probe()
        requests: list[None] = []
        # It is asked once for the list, and once for each repeat.
        client._traceparent = lambda: requests.append(None)

        def calls() -> Iterator[tuple[int]]:
            for nth in range(5000):
                if nth == 3000:
                    cluster.kill(0)
                yield (nth,)

        answers = client.call_all(probe, "echo", calls())
        assert sum(isinstance(it, OutcomeUnknown) for it in answers) > 1000
        assert not any(isinstance(it, Refused) for it in answers[:2900])
        assert isinstance(answers[-1], Refused)
        assert len(requests) < 500
