"""The Python client, against real kernels."""

import math
import multiprocessing
import pickle
import signal
import ssl
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from urllib.error import URLError
from urllib.request import urlopen

import pytest
from cluster import Cluster, eventually

from vatkeep import PENDING, Client, Effect, OutcomeUnknown, Pairs, Ref, Refused, Rejected, _values


def test_a_settlement_moves_money_between_two_kernels(cluster: Cluster) -> None:
    escrow = Ref(cluster.operate(0, "vat", "deploy", "escrow", "example:escrow"))
    banks, legs = [], []
    for kernel, amount in [(1, -250), (2, 250)]:
        bank, ledger = Client.for_url(cluster.operate(kernel, "vat", "deploy", "ledger", "example:ledger"))
        bank.call(ledger, "open_accounts", 1, 1, 1000)
        mandate = bank.call(ledger, "mandate", "escrow", {"debit": [[1, 1]], "limit": 1000})
        teller = cluster.client().call(escrow, "connect", f"k{kernel}", cluster.introduce(kernel, mandate, 0))
        banks.append((bank, ledger))
        legs.append({"ledger": teller, "account": 1, "amount": amount})

    assert cluster.client().call(escrow, "settle", {"id": "a", "legs": legs})["outcome"] == "committed"
    assert [bank.call(ledger, "balance", 1)["balance"] for bank, ledger in banks] == [750, 1250]


def test_values_come_back_unchanged(cluster: Cluster) -> None:
    client, probe = cluster.client(), cluster.deploy_probe()
    sample = {
        "unsigned": 2**128 - 1,
        "signed": -(2**127),
        "float": -math.inf,
        "text": '{"$ref": 0}\r\n😀',
        "bytes": bytes(range(256)) * 4096,
    }
    echoed = client.call(probe, "echo", sample | {"refs": [probe], "by_number": {7: "seven"}})
    assert client.call(probe, "same", probe, echoed.pop("refs")[0]) is True
    assert echoed == sample | {"by_number": {"7": "seven"}}


def test_fields_beside_a_reference_are_kept() -> None:
    token = "07" * 16
    result = _values.loads(
        f'[{{"outcome": "Declined", "$ref": "{token}", "$$map": 1}}, {{"$ref": "{token}"}}]'.encode()
    )
    assert result == [{"outcome": "Declined", "$ref": Ref(token), "$map": 1}, Ref(token)]
    # The vat's own key `$ref` is beside it.
    assert _values.loads(f'{{"$$ref": 1, "$ref": "{token}"}}'.encode()) == Pairs(
        [("$ref", 1), ("$ref", Ref(token))]
    )


def test_forked_processes_get_their_own_answers(cluster: Cluster) -> None:
    client, probe = cluster.client(timeout_s=20), cluster.deploy_probe()

    def echo(name: str) -> None:
        for number in range(100):
            assert client.call(probe, "echo", {"text": f"{name} {number}"})["text"] == f"{name} {number}"

    echo("before")
    workers = [multiprocessing.get_context("fork").Process(target=echo, args=[name]) for name in "abcd"]
    for worker in workers:
        worker.start()
    echo("parent")
    for worker in workers:
        worker.join()
    assert [worker.exitcode for worker in workers] == [0] * 4


def test_keys_that_look_special_stay_text() -> None:
    value = [{"$bytes": "text"}, {"$$map": 1, "$price": 2}, Pairs([([1], b"x")])]
    assert _values.loads(_values.dumps(value)) == value


def test_the_class_of_an_error_says_what_is_known(cluster: Cluster) -> None:
    client, probe = cluster.client(), cluster.deploy_probe()
    with pytest.raises(Rejected) as thrown:
        client.call(probe, "add_then_throw", "no")
    error = pickle.loads(pickle.dumps(thrown.value))
    assert (error.code, error.effect, error.data) == ("Threw", Effect.DID_NOT_RUN, 2**128 - 1)

    assert client.call(probe, "add", 1, key="a key/with?odd&text+é") == 1
    with pytest.raises(OutcomeUnknown, match="KeyReused"):
        client.call(probe, "add", 2, key="a key/with?odd&text+é")
    with pytest.raises(Refused, match="TooLarge"):
        client.call(probe, "echo", {"text": "x" * (3 << 20)})
    with pytest.raises(OutcomeUnknown, match="UnknownKey"):
        client.outcome(probe, "never used")

    made = client.call(probe, "make")
    client.pin(made)
    client.revoke(made)
    client.revoke(made)
    with pytest.raises(Refused, match="UrlRevoked"):
        client.call(made, "add", 1)


def test_a_call_that_times_out_can_be_found_by_its_key(cluster: Cluster) -> None:
    client, probe = cluster.client(), cluster.deploy_probe()
    with pytest.raises(OutcomeUnknown) as waited:
        cluster.client(timeout_s=0.2).call(probe, "hold")
    key = waited.value.key
    assert key is not None
    assert client.outcome(probe, key, wait=False) is PENDING
    client.call(probe, "release", "done")
    assert client.outcome(probe, key) == "done"


def test_a_promise_in_a_result_can_be_awaited(cluster: Cluster) -> None:
    client, probe = cluster.client(), cluster.deploy_probe()
    [ticket] = client.call(probe, "ticket")
    assert client.promise(ticket, wait=False) is PENDING
    client.call(probe, "release", "done")
    assert client.promise(ticket) == "done"


def test_a_call_to_a_kernel_that_is_down_did_not_run(cluster: Cluster) -> None:
    probe = cluster.deploy_probe()
    cluster.kill(0)
    with pytest.raises(Refused, match="Unavailable"):
        cluster.client(timeout_s=0.2).call(probe, "add", 1)


def test_calls_each_run_once_through_backpressure_and_a_crash(cluster: Cluster) -> None:
    client, probe = cluster.client(), cluster.introduce(1, cluster.deploy_probe(1), 0)
    cluster.kill(0)
    cluster.kill(1)
    cluster.restart(0, "[limits]\npeer_outbox_entries = 4")
    with ThreadPoolExecutor(16) as threads:
        counts = threads.map(lambda _: client.call(probe, "add", 1), range(200))
        refusals = "vatkeep_client_busy_answers_total"
        eventually(lambda: refusals in (text := get(cluster, 0, "/metrics")) and f"{refusals} 0" not in text)
        cluster.kill(0)
        cluster.restart(0)
        cluster.restart(1)
        assert sorted(counts) == list(range(1, 201))


def get(cluster: Cluster, slot: int, path: str) -> str:
    try:
        with urlopen(cluster.address(slot) + path) as response:
            return str(response.read().decode())
    except (URLError, ConnectionError):
        return ""


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_calls_each_run_once_when_the_leader_is_lost(tmp_path: Path, fault: signal.Signals) -> None:
    with Cluster(tmp_path, kernels=1, copies=3) as cluster, ThreadPoolExecutor(8) as threads:
        [leader] = [slot for slot in range(3) if get(cluster, slot, "/health/ready")]
        client, probe = cluster.client(), cluster.deploy_probe(leader)
        counts = threads.map(lambda _: client.call(probe, "add", 1), range(2000))
        eventually(lambda: client.call(probe, "add", 0) > 100)
        cluster.signal(leader, fault)
        if fault == signal.SIGSTOP:
            cluster.callback(cluster.signal, leader, signal.SIGCONT)
        assert sorted(counts) == list(range(1, 2001))


def test_a_read_stores_nothing_and_waits_and_refusals_are_counted(cluster: Cluster) -> None:
    def metric(name: str) -> float:
        lines = get(cluster, 0, "/metrics").splitlines()
        return next(float(line.split()[-1]) for line in lines if line.startswith(f"vatkeep_{name} "))

    client, probe = cluster.client(), cluster.deploy_probe()
    records = metric("records_total")
    for _ in range(50):
        assert client.read(probe, "kept") is None
        with pytest.raises(Rejected, match="NoSuchMethod"):
            client.read(probe, "absent")
    with pytest.raises(Refused, match="UnknownUrl"):
        client.read(Ref("0" * 32), "kept")
    assert metric("records_total") == records
    assert metric('call_wait_seconds_count{vat="probe",method="kept"}') == 50
    assert metric('client_refusals_total{cause="UnknownUrl"}') == 1
    assert "absent" not in get(cluster, 0, "/metrics")


def test_under_tls_only_a_trusted_kernel_is_called(cluster: Cluster) -> None:
    probe, home = cluster.deploy_probe(), cluster.slots[0]["dir"]
    request = "openssl req -x509 -newkey ed25519 -nodes -keyout port.key -out port.crt -subj /CN=test"
    subprocess.run([*request.split(), "-addext", "subjectAltName=IP:127.0.0.1"], cwd=home, check=True)
    cluster.kill(0)
    cluster.restart(0, '[client_tls]\ncertificate = "port.crt"\nkey = "port.key"')

    address = cluster.address(0).replace("http:", "https:")
    with Client(address, tls=ssl.create_default_context(cafile=f"{home}/port.crt")) as client:
        assert client.call(client.call(probe, "make"), "add", 1) == 1
    with pytest.raises(Refused, match="cannot trust"):
        Client(address).call(probe, "add", 1)
