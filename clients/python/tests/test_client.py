"""What is special to the Python client, against real kernels. `clients/scenarios` has the rest."""

import math
import multiprocessing
import pickle
import ssl

import pytest
from cluster import Cluster

from vatkeep import PENDING, Client, Effect, OutcomeUnknown, Pairs, Ref, Refused, Rejected, _values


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


def test_an_error_can_be_pickled(cluster: Cluster) -> None:
    client, probe = cluster.client(), cluster.deploy_probe()
    with pytest.raises(Rejected) as thrown:
        client.call(probe, "add_then_throw", "no")
    error = pickle.loads(pickle.dumps(thrown.value))
    assert (error.code, error.effect, error.data) == ("Threw", Effect.DID_NOT_RUN, 2**128 - 1)


def test_a_call_that_times_out_can_be_found_by_its_key(cluster: Cluster) -> None:
    client, probe = cluster.client(), cluster.deploy_probe()
    with pytest.raises(OutcomeUnknown) as waited:
        cluster.client(timeout_s=0.2).call(probe, "hold")
    key = waited.value.key
    assert key is not None
    assert client.outcome(probe, key, wait=False) is PENDING
    client.call(probe, "release", "done")
    assert client.outcome(probe, key) == "done"


def test_a_call_to_a_kernel_that_is_down_did_not_run(cluster: Cluster) -> None:
    probe = cluster.deploy_probe()
    cluster.kill(0)
    with pytest.raises(Refused, match="Unavailable"):
        cluster.client(timeout_s=0.2).call(probe, "add", 1)


def test_a_read_stores_nothing_and_waits_and_refusals_are_counted(cluster: Cluster) -> None:
    def metric(name: str) -> float:
        lines = cluster.get(0, "/metrics").splitlines()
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
    assert "absent" not in cluster.get(0, "/metrics")


def test_under_tls_only_a_trusted_kernel_is_called(cluster: Cluster, monkeypatch: pytest.MonkeyPatch) -> None:
    probe = cluster.deploy_probe()
    address, authority = cluster.serve_tls(0)
    with Client(address, tls=ssl.create_default_context(cafile=authority)) as client:
        assert client.call(client.call(probe, "make"), "add", 1) == 1
    with pytest.raises(Refused, match="cannot trust"):
        Client(address).call(probe, "add", 1)
    monkeypatch.setenv("VATKEEP_CA", str(authority))
    with Client(address) as client:
        assert client.call(client.call(probe, "make"), "add", 1) == 1
