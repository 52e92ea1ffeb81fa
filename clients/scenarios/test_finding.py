"""How every client library finds the process that serves, with and without TLS."""

import shutil
import signal
import socket
import ssl
import time
from collections.abc import Callable, Iterator
from contextlib import ExitStack
from functools import partial
from pathlib import Path
from typing import Any
from urllib.parse import urlsplit
from urllib.request import urlopen

import pytest
from cluster import PATIENCE_S, Cluster, eventually
from drive import COMMANDS, Driver
from proxies import Proxy
from test_scenarios import certify

pytestmark = pytest.mark.parametrize("language", COMMANDS)


class Site(Cluster):
    """The copies of its first kernel are each behind a proxy, whose address they give as their own."""

    def __init__(self, directory: Path, language: str, scheme: str, kernels: int, copies: int) -> None:
        super().__init__(directory, kernels, copies)
        self.language, self.authority = language, certify(self, "ca")
        names = "subjectAltName=IP:127.0.0.1,DNS:kernel.test"
        extensions = ["-addext", names, "-addext", "basicConstraints=CA:FALSE"]
        port = certify(self, "port", "-CA", "ca.crt", "-CAkey", "ca.key", *extensions)
        tls = f'[client_tls]\ncertificate = "{port}"\nkey = "{port.removesuffix("crt")}key"'
        self.await_copies()
        self.probe, plain = self.deploy_probe(self.leader()), self.addresses()
        for slot in self.slots_of(0):
            self.kill(slot)
            self.slots[slot]["clients"] = plain[slot].replace("http", scheme)
        self.proxies = [Proxy(self, address) for address in self.addresses()]
        for slot in self.slots_of(0):
            path = Path(self.slots[slot]["dir"], "kernel.toml")
            for address, proxy in zip(plain, self.proxies, strict=True):
                path.write_text(path.read_text().replace(f'"{address}"', f'"{proxy.address}"'))
            self.restart(slot, tls if scheme == "https" else "")
        self.await_copies()

    def get(self, slot: int, path: str) -> str:
        try:
            trust = ssl.create_default_context(cafile=self.authority)
            with urlopen(self.address(slot) + path, context=trust, timeout=PATIENCE_S) as response:
                return response.read().decode()
        except OSError:
            return ""

    def await_copies(self) -> None:
        eventually(lambda: all(self.get(slot, "/health/sound") for slot in self.slots_of(0)))

    def driver(self, *addresses: str, **options: Any) -> Driver:
        addresses = addresses or tuple(proxy.address for proxy in self.proxies)
        return Driver(self, self.language, addresses, authority=self.authority, **options)

    def give_one_address(self) -> Proxy:
        for slot in range(3):
            self.kill(slot)
            path = Path(self.slots[slot]["dir"], "kernel.toml")
            for proxy in self.proxies:
                path.write_text(
                    path.read_text().replace(f'"{proxy.address}"', f'"{self.proxies[0].address}"')
                )
        for slot in range(3):
            self.restart(slot)
        self.await_copies()
        return self.proxies[0]

    def pause(self, slot: int) -> int:
        """Returns the next leader."""
        self.signal(slot, signal.SIGSTOP)
        self.callback(self.signal, slot, signal.SIGCONT)
        return eventually(lambda: [it for it in range(3) if it != slot and self.get(it, "/health/ready")])[0]


Sites = Callable[..., Site]


@pytest.fixture(params=["http", "https"])
def sites(tmp_path: Path, language: str, request: pytest.FixtureRequest) -> Iterator[Sites]:
    with ExitStack() as stack:
        yield lambda kernels=1, copies=3: stack.enter_context(
            Site(tmp_path / "site", language, request.param, kernels, copies)
        )


def test_the_leader_s_address_is_enough_to_outlive_it(sites: Sites) -> None:
    site = sites()
    leader = site.leader()
    client = site.driver(site.proxies[leader].address)
    assert client.call(site.probe, "add", 1) == 1
    site.kill(leader)
    assert client.call(site.probe, "add", 1) == 2


def test_another_kernel_at_a_listed_address_is_not_called(tmp_path: Path, language: str) -> None:
    with Site(tmp_path, language, "http", kernels=2, copies=3) as site:
        leader, stranger = site.leader(), site.address(site.leader(1))
        client = site.driver(site.proxies[leader].address)
        assert client.call(site.probe, "add", 1) == 1
        others = [site.proxies[(leader + step) % 3] for step in (1, 2)]
        for slot in range(3):
            site.kill(slot)
        targets, before = [it.target for it in others], others[0].sent
        for proxy in others:
            proxy.target = urlsplit(stranger)
        call = client.begin("call", site.probe, "add", [1], None)
        eventually(lambda: call.done() or others[0].sent > before + 2000)
        for proxy, target in zip(others, targets, strict=True):
            proxy.target = target
        for slot in range(3):
            site.restart(slot)
        assert call.result(PATIENCE_S) == 2


def test_a_process_that_cannot_serve_does_not_hide_one_that_can(sites: Sites) -> None:
    site = sites(kernels=2, copies=1)
    client = site.driver()
    assert client.call(site.introduce(1, site.deploy_probe(1), 0), "add", 1) == 1
    site.kill(0)
    site.kill(1)
    # A copied store serves no one until its peer has confirmed it.
    home, spare = Path(site.slots[0]["dir"]), site.directory / "spare"
    shutil.copytree(home, spare, ignore=shutil.ignore_patterns("*.sock"))
    config = spare / "kernel.toml"
    config.write_text(config.read_text().replace('listen = "127.0.0.1:', 'listen = "127.0.0.2:'))
    site.slots.append({"dir": spare, "clients": site.address(0).replace("127.0.0.1", "127.0.0.2")})
    idle = Proxy(site, site.address(2))
    site.slots[2]["clients"] = idle.address
    site.restart(2)
    eventually(lambda: "vatkeep_serving 1" in site.get(2, "/metrics"))
    client, before = site.driver(idle.address, site.proxies[0].address), idle.sent
    call = client.begin("call", site.probe, "add", [1], None)
    eventually(lambda: call.done() or idle.sent > before + 3000)
    assert not call.done()
    site.restart(0)
    assert call.result(2 * PATIENCE_S) == 1


def test_a_name_s_first_address_may_be_silent(sites: Sites) -> None:
    site = sites(copies=1)
    proxy = Proxy(site, site.address(0), "127.0.0.3")
    first = ("127.0.0.2", urlsplit(proxy.address).port)
    # With its backlog full, it answers no one.
    site.enter_context(socket.create_server(first, backlog=0))
    site.enter_context(socket.create_connection(first))
    hosts = site.directory / "hosts"
    hosts.write_text("127.0.0.2 kernel.test\n127.0.0.3 kernel.test\n")
    under = ["unshare", "--mount", "sh", "-c", 'mount --bind "$0" /etc/hosts && exec "$@"', hosts]
    client = site.driver(proxy.address.replace("127.0.0.3", "kernel.test"), under=under)
    assert client.call(site.probe, "add", 1) == 1
    client.process.stdin.close()
    assert client.process.wait(PATIENCE_S) == 0


@pytest.mark.parametrize("length", [1, 100_000])
def test_calls_with_a_short_time_limit_come_to_a_relay(sites: Sites, length: int) -> None:
    site = sites()
    old, sample = site.driver(timeout_s=0.9), {"text": "x" * length}

    def is_served(client: Driver) -> bool:
        """One is always open."""
        client.begin("read", site.probe, "echo", [sample])
        time.sleep(0.2)
        return any(it.done() and not it.exception() for it in client.answers[seen:])

    seen = 0
    eventually(lambda: is_served(old))
    site.proxies[site.leader()].passes.clear()
    for client in [old, site.driver(timeout_s=0.9)]:
        seen = len(client.answers)
        eventually(partial(is_served, client))
        # That is 30 s, which is how long the gateway lets a request take to come.
        assert len(client.answers) - seen < 150


def test_a_request_that_is_slow_to_send_is_not_sent_again_and_again(sites: Sites) -> None:
    site = sites()
    client = site.driver()
    assert client.call(site.probe, "add", 1) == 1
    for proxy in site.proxies:
        proxy.bytes_a_second = 30_000
    [promise] = client.call(site.probe, "ticket")
    for _ in range(3):
        client.begin("read", promise, "waits", ["x" * 60_000])

    def is_all_sent() -> bool:
        before = sum(proxy.sent for proxy in site.proxies)
        time.sleep(1)
        return before > 180_000 and sum(proxy.sent for proxy in site.proxies) < before + 10_000

    eventually(is_all_sent)
    assert client.call(site.probe, "add", 1) == 2
    assert client.call(site.probe, "echo", {"text": "x" * 100_000})["text"] == "x" * 100_000


def test_a_client_leaves_its_relay_for_a_leader_that_it_was_not_given(sites: Sites) -> None:
    site = sites()
    first = site.leader()
    clients = {it: site.driver(site.proxies[it].address) for it in range(3) if it != first}
    for client in clients.values():
        client.call(site.probe, "add", 0)
    for proxy in site.proxies:
        proxy.passes.clear()
    second = site.pause(first)
    follower = 3 - first - second
    site.proxies[follower].passes.set()
    assert clients[follower].call(site.probe, "add", 1) == 1
    site.proxies[second].passes.set()

    def goes_directly() -> bool:
        before = site.proxies[second].sent
        clients[follower].call(site.probe, "echo", {"text": "x" * 50_000})
        return site.proxies[second].sent > before + 30_000

    eventually(goes_directly)


def test_one_follower_carries_a_client_that_cannot_use_the_leader_s_address(sites: Sites) -> None:
    site = sites()
    proxy = site.give_one_address()
    proxy.target = urlsplit(site.address((site.leader() + 1) % 3))
    assert site.driver(proxy.address).call(site.probe, "add", 1) == 1


def test_a_balancer_s_address_is_asked_again_when_its_leader_falls_silent(sites: Sites) -> None:
    site = sites()
    balancer = site.give_one_address()
    leader = site.leader()
    balancer.target = urlsplit(site.address(leader))
    client = site.driver(balancer.address)
    assert client.call(site.probe, "add", 1) == 1
    balancer.target = urlsplit(site.address(site.pause(leader)))
    assert client.do("read", site.probe, "kept", []) is None


def test_a_read_is_repeated_when_a_proxy_hides_that_its_kernel_has_restarted(sites: Sites) -> None:
    site = sites(copies=1)
    client, direct = site.driver(), site.driver(site.address(0))
    assert client.call(site.probe, "add", 1) == 1
    read = client.begin("read", site.probe, "hold", [])
    eventually(lambda: "vatkeep_client_open_requests 0" not in site.get(0, "/metrics"))
    site.proxies[0].cuts += 1
    site.kill(0)
    site.restart(0)
    eventually(lambda: (direct.call(site.probe, "release", "done"), read.done())[1])
    assert read.result() == "done"
