"""Many calls at once."""

import json
import signal
import subprocess
import sys
import threading
import time
from collections.abc import Iterator
from contextlib import contextmanager, suppress
from http.server import BaseHTTPRequestHandler, ThreadingHTTPServer
from pathlib import Path

import pytest
from cluster import Cluster

from vatkeep import Client, Error, OutcomeUnknown, Ref, Refused, Rejected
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


@contextmanager
def waiting_port(breaks: bool) -> Iterator[str]:
    """It echoes each call but those that say "wait". Its first stream may break at a ping."""
    streams: list[None] = []

    class Port(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            if not self.path.startswith("/v1/stream"):
                return
            streams.append(None)
            self.wfile.write(b"HTTP/1.1 101 -\r\n\r\n")
            with suppress(OSError):
                for line in map(json.loads, self.rfile):
                    if line["op"] == "ping" and breaks and len(streams) == 1:
                        return
                    if line.get("args") != ["wait"]:
                        answer = {"result": line["args"][0]} if "args" in line else {"done": True}
                        self.wfile.write(json.dumps({"id": line["id"], **answer}).encode() + b"\n")

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            time.sleep(0.2)
            self.wfile.write(b'HTTP/1.0 202 -\r\n\r\n{"pending": true}')

    with serving(Port) as address:
        yield address


@pytest.mark.parametrize("breaks", [False, True])
def test_calls_that_wait_hold_up_no_other_of_their_list(breaks: bool) -> None:
    words = ["first", *["wait"] * (2500 if breaks else 5000), *map(str, range(100))]
    with waiting_port(breaks) as address, Client(address, timeout_s=3) as client:
        answers = client.call_all(Ref("0" * 32), "echo", [(it,) for it in words])
    assert ["wait" if isinstance(it, OutcomeUnknown) and it.key else it for it in answers] == words


@contextmanager
def serving(handler: type[BaseHTTPRequestHandler]) -> Iterator[str]:
    with ThreadingHTTPServer(("127.0.0.1", 0), handler) as port:
        threading.Thread(target=port.serve_forever, args=(0.01,), daemon=True).start()
        try:
            yield f"127.0.0.1:{port.server_port}"
        finally:
            port.shutdown()


@contextmanager
def full_port(first_effect: str | None) -> Iterator[str]:
    """It refuses every call. Its stream gives that effect, or breaks once it has read a call."""

    def refusal(effect: str) -> dict[str, object]:
        return {"error": {"code": "QueueFull", "effect": effect, "message": "", "retry": True}}

    class Port(BaseHTTPRequestHandler):
        def do_GET(self) -> None:
            self.wfile.write(b"HTTP/1.1 101 -\r\n\r\n")
            number = json.loads(self.rfile.readline())["id"]
            if first_effect:
                self.wfile.write(json.dumps({"id": number, **refusal(first_effect)}).encode() + b"\n")

        def do_POST(self) -> None:
            self.rfile.read(int(self.headers["Content-Length"]))
            body = json.dumps(refusal("did_not_run")).encode()
            self.wfile.write(b"HTTP/1.0 429 -\r\nContent-Length: %d\r\n\r\n%s" % (len(body), body))

    with serving(Port) as address:
        yield address


@pytest.mark.parametrize("first_effect", [None, "in_doubt"])
def test_a_call_whose_first_try_may_have_run_is_never_called_refused(first_effect: str | None) -> None:
    with full_port(first_effect) as address, Client(address, timeout_s=0.5) as client:
        [answer] = client.call_all(Ref("0" * 32), "pay", [()])
    assert isinstance(answer, OutcomeUnknown)


def test_a_list_gives_its_answers_after_the_main_thread_has_ended() -> None:
    program = """
import sys, threading, vatkeep
def pay():
    threading.main_thread().join()
    print(len(vatkeep.Client(sys.argv[1], timeout_s=0.5).call_all(vatkeep.Ref("0" * 32), "pay", [()] * 3)))
threading.Thread(target=pay).start()
"""
    with full_port(None) as address:
        assert subprocess.check_output([sys.executable, "-c", program, address], text=True) == "3\n"
