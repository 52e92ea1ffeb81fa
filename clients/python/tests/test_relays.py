"""A client that reaches the followers, but not the leader."""

import json
import socket
from pathlib import Path

import pytest
from cluster import Cluster, eventually

from vatkeep._transport import Address, _Link


@pytest.mark.parametrize("is_silent", [True, False])
def test_calls_go_through_a_follower_until_the_leader_is_reached(
    tmp_path: Path, monkeypatch: pytest.MonkeyPatch, is_silent: bool
) -> None:
    with Cluster(tmp_path, kernels=1, copies=3) as cluster, socket.socket() as nowhere:
        slot = json.loads(cluster.operate(0, "--json", "copies", "status", "--wait"))["leader"] - 1
        probe, leader = cluster.deploy_probe(slot), Address.parse(cluster.address(slot))
        nowhere.bind(("127.0.0.1", 0))
        if is_silent:
            nowhere.listen()
        connect, cut = _Link.connect, {leader: nowhere.getsockname()[1]}

        def connect_unless_cut(link: _Link) -> None:
            link.port = cut.get(link.address, link.address.port)
            connect(link)

        monkeypatch.setattr(_Link, "connect", connect_unless_cut)
        client = cluster.client()
        assert [client.call(probe, "add", 1) for _ in range(3)] == [1, 2, 3]
        cut.clear()
        nowhere.close()
        eventually(lambda: not client._transport._is_relayed)
        assert client.call(probe, "add", 1) == 4


def test_hanging_up_does_not_stop_a_relayed_call(tmp_path: Path) -> None:
    with Cluster(tmp_path, kernels=1, copies=3) as cluster:
        slot = json.loads(cluster.operate(0, "--json", "copies", "status", "--wait"))["leader"] - 1
        probe, client, follower = cluster.deploy_probe(slot), cluster.client(), (slot + 1) % 3
        eventually(lambda: cluster.get(follower, "/health/sound"))
        head = f"POST /v1/refs/{probe.token}/add HTTP/1.1\r\nHost: k\r\nVatkeep-Relay: 1\r\nContent-Length: 3"
        for _ in range(20):
            with socket.create_connection(Address.parse(cluster.address(follower))[1:]) as hasty:
                hasty.sendall(f"{head}\r\n\r\n[1]".encode())
        eventually(lambda: client.call(probe, "add", 0) == 20)
