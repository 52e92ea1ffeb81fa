"""What every client library does, against real kernels."""

import math
import signal
import subprocess
import time
import uuid
from pathlib import Path

import pytest
from cluster import PATIENCE_S, ROOT, Cluster, eventually
from drive import COMMANDS, Banks, Driver, Failed
from proxies import Collector, Proxy

from vatkeep import Ref, new_key

pytestmark = pytest.mark.parametrize("language", COMMANDS)


@pytest.fixture
def kernel(tmp_path):
    with Cluster(tmp_path, kernels=1) as cluster:
        yield cluster


@pytest.fixture
def copies(tmp_path):
    with Cluster(tmp_path, kernels=1, copies=3) as cluster:
        yield cluster


def fails(how):
    return pytest.raises(Failed, match=f"^{how}")


def results(answers):
    return sorted(answer.result(2 * PATIENCE_S) for answer in answers)


def test_typed_methods_move_an_amount_with_every_digit(tmp_path, language):
    with Cluster(tmp_path, kernels=3) as cluster:
        banks, amount = Banks(cluster, language, accounts=2, balance=2**61), 2**60 + 1
        hub, escrow, (payer, payee) = banks.hub, banks.escrow, banks.tellers
        began, id = time.time(), hub.do("new_id")
        assert (uuid.UUID(id).version, str(uuid.UUID(id))) == (7, id)
        assert int(1000 * began) <= uuid.UUID(id).int >> 80 <= 1000 * time.time()

        assert hub.do("status", escrow, id) is None
        for _ in range(2):
            assert hub.do("settle", escrow, id, payer, payee, 1, amount)["outcome"] == "committed"
        assert hub.do("status", escrow, id)["applied"]
        refund = hub.do("settle", escrow, hub.do("new_id"), payer, payee, 1, amount)
        assert (refund["outcome"], refund["code"]) == ("refunded", "insufficient_funds")
        with fails("Rejected Threw") as refusal:
            hub.do("settle", escrow, hub.do("new_id"), hub.do("teller", escrow, "bank0", 1), payee, 2, 1)
        assert refusal.value.data == {"code": "not_allowed", "repeat": False}
        legs = [{"ledger": it, "account": 1, "amount": by} for it, by in [(payer, -amount), (payee, amount)]]
        with fails("Rejected Threw in_doubt") as refusal:
            hub.call(escrow, "settle", {"id": "later", "legs": legs, "may_wait": True})
        assert refusal.value.data == {"code": "insufficient_funds", "repeat": True}

        for bank, ledger, moved in zip(banks.drivers, banks.ledgers, [-amount, amount], strict=True):
            assert bank.do("balance", ledger, 1)["balance"] == 2**61 + moved
            page = bank.do("statement", ledger, None)
            assert [(row["id"], row["amount"]) for row in page["rows"]] == [(None, 2**61)] * 2 + [(id, moved)]
            line = page["rows"][-1]
            assert (line["reference"], line["payee"]) == ("rent", {"ledger": "bank1", "account": 1})
            assert bank.do("statement", ledger, page["next"])["rows"] == []


def test_a_statement_shows_a_payer_whose_account_is_past_63_bits(kernel, language):
    client, large = Driver(kernel, language, kernel.addresses()), 2**64 - 2
    escrow = Ref(kernel.operate(0, "vat", "deploy", "escrow", "example:escrow"))
    legs = []
    for name, account, amount in [("north", large, -1), ("south", 1, 1)]:
        ledger = Ref(kernel.operate(0, "vat", "deploy", name, "example:ledger"))
        client.call(ledger, "open_accounts", account, 1, 5)
        mandate = client.call(ledger, "mandate", "hub", {"debit": [[account, account]], "limit": 5})
        legs += [
            {"ledger": client.do("connect", escrow, name, mandate), "account": account, "amount": amount}
        ]
    assert client.call(escrow, "settle", {"id": "a", "legs": legs})["outcome"] == "committed"
    assert client.do("statement", ledger, None)["rows"][-1]["payer"] == {"ledger": "north", "account": large}


def test_values_come_back_unchanged(kernel, language):
    client, probe = Driver(kernel, language, kernel.addresses()), kernel.deploy_probe()
    sample = {
        "unsigned": 2**128 - 1,
        "signed": -(2**127),
        "float": -math.inf,
        "text": '{"$ref": 0}\r\n😀',
        "bytes": bytes(range(256)) * 4096,
    }
    echoed = client.call(probe, "echo", sample | {"refs": [probe], "by_number": {"7": "seven"}})
    assert client.do("read", probe, "same", [probe, echoed.pop("refs")[0]]) is True
    assert echoed == sample | {"by_number": {"7": "seven"}}


def test_the_class_of_an_error_says_what_is_known(kernel, language):
    client, probe = Driver(kernel, language, kernel.addresses()), kernel.deploy_probe()
    with fails("Rejected Threw did_not_run") as thrown:
        client.call(probe, "add_then_throw", "no")
    assert thrown.value.data == 2**128 - 1

    assert [client.call(probe, "add", 1, key="a key/with?odd&text+é") for _ in range(2)] == [1, 1]
    with fails("OutcomeUnknown KeyReused in_doubt"):
        client.call(probe, "add", 2, key="a key/with?odd&text+é")
    for mebibytes in [3, 5]:
        with fails("Refused TooLarge did_not_run"):
            client.call(probe, "echo", {"text": "x" * (mebibytes << 20)})
    with fails("Rejected BadArguments did_not_run"):
        client.call(probe, "add", float(2**53))
    with fails("OutcomeUnknown UnknownKey in_doubt"):
        client.do("outcome", probe, "never used")

    made = client.call(probe, "make")
    for operation in ["pin", "revoke", "revoke"]:
        client.do(operation, made)
    # Only Python calls over HTTP, where a proxy may have repeated a request that was open at the revocation.
    with fails(
        "OutcomeUnknown UrlRevoked in_doubt" if language == "python" else "Refused UrlRevoked did_not_run"
    ):
        client.call(made, "add", 1)
    with fails("OutcomeUnknown UrlRevoked in_doubt"):
        client.call(made, "add", 1, key="saved")


def test_a_call_that_times_out_can_be_found_by_its_key(kernel, language):
    client, probe = Driver(kernel, language, kernel.addresses()), kernel.deploy_probe()
    hasty = Driver(kernel, language, kernel.addresses(), timeout_s=0.3)
    first = client.begin("call", probe, "hold", [], "k")
    eventually(lambda: not client.begin("is_pending", probe, "k").exception())
    eventually(lambda: "Unknown TimedOut" in str(hasty.begin("call", probe, "hold", [], "k").exception()))
    assert client.do("is_pending", probe, "k") is True
    client.call(probe, "release", "done")
    assert client.do("outcome", probe, "k") == first.result(PATIENCE_S) == "done"
    assert client.do("is_pending", probe, "k") is False

    [ticket] = client.call(probe, "ticket")
    assert client.do("is_pending", ticket, None) is True
    client.call(probe, "release", "also")
    assert client.do("outcome", ticket, None) == "also"


def test_a_repeat_whose_key_a_restore_has_lost_is_in_doubt_and_does_not_run(kernel, language, tmp_path):
    client, probe = Driver(kernel, language, kernel.addresses()), kernel.deploy_probe()
    hasty = Driver(kernel, language, kernel.addresses(), timeout_s=2)
    second = Ref(kernel.operate(0, "vat", "deploy", "second", ROOT / "crates/vats/wasm/probe.wasm"))
    kept = new_key()
    assert client.call(probe, "add", 1, key=kept) == 1
    kernel.operate(0, "backup", tmp_path / "saved")
    lost = new_key()
    assert client.call(probe, "add", 1, key=lost) == 2
    still_open = client.begin("call", probe, "hold", [], None)
    with fails("OutcomeUnknown TimedOut in_doubt"):
        hasty.call(second, "hold", key="own")

    kernel.restore(0, tmp_path / "saved")

    with fails("OutcomeUnknown KeyLost in_doubt"):
        still_open.result(PATIENCE_S)
    with fails("OutcomeUnknown KeyLost in_doubt"):
        hasty.call(second, "hold", key="own")
    other = Driver(kernel, language, kernel.addresses())
    with fails("OutcomeUnknown KeyLost in_doubt"):
        other.call(probe, "add", 1, key=lost)
    assert other.call(probe, "add", 1, key=kept) == 1
    assert [other.call(probe, "add", 1), other.call(probe, "add", 1, key="new")] == [2, 3]


def test_a_caller_can_tell_that_a_result_may_be_of_a_second_run(kernel, language, tmp_path):
    first, probe = Driver(kernel, language, kernel.addresses()), kernel.deploy_probe()
    kernel.operate(0, "backup", tmp_path / "saved")
    began_ms = 1000 * time.time()
    assert [first.call(probe, "add", 1), first.call(probe, "add", 1, key="own")] == [1, 2]
    ended_ms = 1000 * time.time()
    assert first.do("restored") is None

    kernel.restore(0, tmp_path / "saved")

    second = Driver(kernel, language, kernel.addresses())
    assert second.call(probe, "add", 1, key="own") == 1
    restored = second.do("restored")
    assert restored["from"] <= ended_ms
    assert began_ms <= restored["at"]
    with fails("Rejected NoSuchMethod"):
        first.call(probe, "none")
    assert first.do("restored") == restored


def test_a_payment_whose_key_a_restore_has_lost_reaches_the_escrow_again(tmp_path, language):
    with Cluster(tmp_path, kernels=3) as cluster:
        banks = Banks(cluster, language, 1, 100)
        cluster.operate(0, "backup", tmp_path / "saved")
        cluster.signal(2, signal.SIGSTOP)
        payment = banks.hub.begin("settle", banks.escrow, banks.hub.do("new_id"), *banks.tellers, 1, 7)
        eventually(lambda: banks.drivers[0].do("balance", banks.ledgers[0], 1)["held"])

        # Otherwise the escrow may fetch the payment from there before the repeat comes.
        cluster.signal(1, signal.SIGSTOP)
        for slot in (1, 2):
            cluster.callback(cluster.signal, slot, signal.SIGCONT)
        cluster.restore(0, tmp_path / "saved")

        with fails("Rejected Threw in_doubt .* yet to recover"):
            payment.result(PATIENCE_S)


def test_a_call_that_reached_no_kernel_did_not_run_unless_its_key_was_saved(kernel, language):
    proxy = Proxy(kernel, kernel.address(0))
    proxy.passes.clear()
    client = Driver(kernel, language, [proxy.address.replace("http", "https")], 0.3, certify(kernel, "ca"))
    with fails("Refused (Unavailable|TimedOut) did_not_run"):
        client.call(Ref("0" * 32), "add", 1)
    with fails("OutcomeUnknown (Unavailable|TimedOut) in_doubt"):
        client.call(Ref("0" * 32), "add", 1, key="saved")


def test_a_proxy_s_pages_and_lost_answers_run_nothing_twice(kernel, language):
    probe, proxy = kernel.deploy_probe(), Proxy(kernel, kernel.address(0))
    client = Driver(kernel, language, [proxy.address])
    proxy.pages = [(504, '{"error": {"code": 504}}'), (502, "<html>"), (200, '{"queued": 1}'), (503, "null")]
    proxy.losses = 2
    assert [client.call(probe, "add", 1) for _ in range(2)] == [1, 2]
    assert (proxy.pages, proxy.losses) == ([], 0)
    proxy.losses = 1
    with fails("Rejected Threw in_doubt"):
        client.call(probe, "add_then_throw", "no")


def test_calls_each_run_once_through_backpressure_and_a_crash(tmp_path, language):
    with Cluster(tmp_path, kernels=2) as cluster:
        client = Driver(cluster, language, cluster.addresses())
        probe = cluster.introduce(1, cluster.deploy_probe(1), 0)
        cluster.kill(0)
        cluster.kill(1)
        cluster.restart(0, "[limits]\npeer_outbox_entries = 4")
        counts = [client.begin("call", probe, "add", [1], None) for _ in range(60)]
        refusals = "vatkeep_client_busy_answers_total"
        eventually(lambda: refusals in (text := cluster.get(0, "/metrics")) and f"{refusals} 0" not in text)
        cluster.kill(0)
        cluster.restart(0)
        cluster.restart(1)
        assert results(counts) == list(range(1, 61))


@pytest.mark.parametrize("fault", [signal.SIGKILL, signal.SIGSTOP])
def test_open_calls_move_to_the_next_leader_and_run_once(copies, language, fault):
    client, probe = Driver(copies, language, copies.addresses()), copies.deploy_probe(copies.leader())
    assert client.call(probe, "add", 0) == 0
    leader = copies.leader()
    counts = [client.begin("call", probe, "add_later", [1, ms % 100], None) for ms in range(1000)]
    counts[0].result(PATIENCE_S)
    copies.signal(leader, fault)
    if fault == signal.SIGSTOP:
        copies.callback(copies.signal, leader, signal.SIGCONT)
    counts += [client.begin("call", probe, "add", [1], None) for _ in range(200)]
    assert results(counts) == list(range(1, 1201))
    # Its standbys do not keep a program alive.
    client.process.stdin.close()
    assert client.process.wait(PATIENCE_S) == 0


def test_one_follower_s_address_is_enough(copies, language):
    leader = copies.leader()
    client = Driver(copies, language, [copies.address((leader + 1) % 3)])
    assert client.call(copies.deploy_probe(leader), "add", 1) == 1


def test_calls_go_through_a_follower_while_the_leader_cannot_be_reached(copies, language):
    probe = copies.deploy_probe(copies.leader())
    proxies = [Proxy(copies, address) for address in copies.addresses()]
    for slot in range(3):
        copies.kill(slot)
    for slot in range(3):
        path = Path(copies.slots[slot]["dir"], "kernel.toml")
        for address, proxy in zip(copies.addresses(), proxies, strict=True):
            assert f'"{address}"' in path.read_text()
            path.write_text(path.read_text().replace(f'"{address}"', f'"{proxy.address}"'))
        copies.restart(slot)
    addresses = [proxy.address for proxy in proxies]
    client = Driver(copies, language, addresses)
    assert client.call(probe, "add", 1) == 1
    direct = proxies.pop(copies.leader())
    direct.passes.clear()
    assert client.call(probe, "add", 1) == 2
    assert Driver(copies, language, addresses).call(probe, "add", 1) == 3
    direct.passes.set()
    for proxy in proxies:
        proxy.passes.clear()
    assert client.call(probe, "add", 1) == 4


def certify(kernel, name, *more):
    home = kernel.slots[0]["dir"]
    request = f"openssl req -x509 -newkey ed25519 -nodes -keyout {name}.key -out {name}.crt -subj /CN={name}"
    subprocess.run([*request.split(), *more], cwd=home, check=True)
    return f"{home}/{name}.crt"


def test_under_tls_only_a_trusted_kernel_is_called(kernel, language):
    probe, authority, stranger = kernel.deploy_probe(), certify(kernel, "ca"), certify(kernel, "other")
    extensions = ["-addext", "subjectAltName=IP:127.0.0.1", "-addext", "basicConstraints=CA:FALSE"]
    certify(kernel, "port", "-CA", "ca.crt", "-CAkey", "ca.key", *extensions)
    kernel.kill(0)
    kernel.restart(0, '[client_tls]\ncertificate = "port.crt"\nkey = "port.key"')

    address = kernel.address(0).replace("http:", "https:")
    client = Driver(kernel, language, [address], authority=authority)
    assert client.call(probe, "add", 1) == 1
    kernel.kill(0)
    kernel.restart(0)
    assert client.call(probe, "add", 1) == 2
    for where, trusted in [(address, stranger), (address.replace("127.0.0.1", "localhost"), authority)]:
        with fails("Refused Unavailable did_not_run .*(cannot trust|certificate)"):
            Driver(kernel, language, [where], 10 * PATIENCE_S, trusted).call(probe, "add", 1)


def test_a_payment_by_name_joins_its_clients_trace(kernel, language, monkeypatch):
    collector, trace, parent = Collector(kernel), "ab" * 16, "cd" * 8
    kernel.kill(0)
    config = Path(kernel.slots[0]["dir"], "kernel.toml")
    config.write_text(f'traces_url = "{collector.address}"\n{config.read_text()}')
    kernel.restart(0)
    kernel.leader()
    escrow, ledger = (
        Ref(kernel.operate(0, "vat", "deploy", vat, f"example:{vat}")) for vat in ["escrow", "ledger"]
    )
    monkeypatch.setenv("TRACEPARENT", f"00-{trace}-{parent}-01")
    driver = Driver(kernel, language, kernel.addresses())
    driver.do("open_accounts", ledger, 1, 2, 10)
    driver.call(ledger, "mandate", "member:k0", {"debit": [[1, 1]], "limit": 10})
    payee = driver.do("typed", escrow, "Escrow", "payee", "k0")
    payer = driver.do("teller", escrow, "k0", 1)
    legs = [{"ledger": payer, "account": 1, "amount": -3}, {"ledger": payee, "account": 2, "amount": 3}]
    assert driver.call(escrow, "settle", {"id": "traced", "legs": legs})["outcome"] == "committed"
    span = eventually(lambda: [span for span in collector.spans if span["name"] == "settle"])[0]
    assert (span["traceId"], span["parentSpanId"]) == (trace, parent)
