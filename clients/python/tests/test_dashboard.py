"""The dashboard, in Chromium."""

import json
import re
import shutil
import socket
import subprocess
from collections.abc import Iterator
from pathlib import Path
from urllib.error import HTTPError
from urllib.request import urlopen

import pytest
from cluster import PATIENCE_S, PROGRAM, ROOT, Cluster, eventually
from playwright.sync_api import Page, Route, expect, sync_playwright

from vatkeep import OutcomeUnknown, Ref

MARKUP = "<img src=x onerror=alert(1)>"


@pytest.fixture
def page() -> Iterator[Page]:
    chromium = shutil.which("chromium")
    assert chromium is not None, "these tests need chromium on PATH"
    expect.set_options(timeout=PATIENCE_S * 1000)
    with sync_playwright() as playwright:
        page = playwright.chromium.launch(executable_path=chromium).new_page()
        errors: list[object] = []
        page.on("pageerror", lambda error: errors.append(error))
        yield page
        assert errors == []


def dashboard(cluster: Cluster) -> str:
    return str(cluster.serve("dashboard", cluster.directory, "--listen", "127.0.0.1:0")["url"])


def test_it_shows_what_is_stuck_and_on_whom_until_that_heals(cluster: Cluster, page: Page) -> None:
    probe = cluster.introduce(1, cluster.deploy_probe(1), 0)
    cluster.client().call(probe, "add", 1)
    page.goto(dashboard(cluster))
    expect(page.locator("#totals")).to_contain_text("3 of 3")

    cluster.kill(1)
    with pytest.raises(OutcomeUnknown):
        cluster.client(timeout_s=0.1).call(probe, "add", 1)
    expect(page.locator("#kernels tr").nth(1)).to_contain_text("k1down")
    expect(page.locator("#links tr").nth(1)).to_contain_text("k0k1cut")
    expect(page.locator("#promises tr").nth(1)).to_contain_text("k1")

    page.locator("#map").get_by_text("k2").click()
    expect(page.locator("h1")).to_have_text("Vatkeep kernel k2")
    expect(page.locator("#promises")).to_have_text("No open promises to show.")
    page.get_by_text("Show the whole network").click()

    cluster.restart(1)
    expect(page.locator("#legend")).to_have_text("3 running")
    expect(page.locator("#promises")).to_have_text("No open promises to show.")


def test_a_vats_alarm_is_critical_and_comes_before_a_warning(cluster: Cluster, page: Page) -> None:
    cluster.operate(2, "vat", "deploy", "ledger", "example:ledger")
    cluster.client().call(cluster.introduce(2, cluster.deploy_probe(2), 0), "add", 1)
    cluster.kill(2)
    cluster.operate(2, "incarnation", "new", "--yes")
    cluster.restart(2)
    page.goto(dashboard(cluster))
    expect(page.locator("#kernels tr").nth(2)).to_contain_text("k0attention")
    expect(page.locator("#kernels tr").nth(1)).to_contain_text("k2critical")
    expect(page.locator("#kernels .bad")).to_have_text("critical")


def test_a_kernel_that_runs_no_new_calls_is_critical(cluster: Cluster, page: Page) -> None:
    for command in [
        "req -newkey ed25519 -nodes -keyout port.key -out port.csr -subj /CN=port",
        "x509 -req -in port.csr -key port.key -out port.crt -days 0 -extfile /dev/stdin",
    ]:
        extension = b"basicConstraints=CA:FALSE"
        subprocess.run(
            ["openssl", *command.split()], cwd=cluster.slots[2]["dir"], input=extension, check=True
        )
    cluster.kill(2)
    cluster.restart(2, '[client_tls]\ncertificate = "port.crt"\nkey = "port.key"')
    page.goto(dashboard(cluster))
    expect(page.locator("#kernels tr").nth(1)).to_contain_text("k2critical")
    expect(page.locator("#kernels tr").nth(1)).to_contain_text("new calls are not run")


def test_a_viewer_sees_every_kernel_and_copy_through_one_admin_port_of_each(
    tmp_path: Path, page: Page
) -> None:
    with Cluster(tmp_path / "net", kernels=2, copies=3) as cluster:
        identity, access = tmp_path / "viewer.pem", tmp_path / "network.access"
        key, files = cluster.operate(0, "operator", "keygen", identity), []
        for slot in (0, 3):
            # It keeps the port from others, and lets the kernel listen on it.
            held = cluster.enter_context(socket.socket())
            held.setsockopt(socket.SOL_SOCKET, socket.SO_REUSEADDR, 1)
            held.bind(("127.0.0.1", 0))
            address = f"127.0.0.1:{held.getsockname()[1]}"
            cluster.operate(slot, "copies", "status", "--wait")
            cluster.operate(slot, "operator", "add", "scheme", key, "--role", "viewer")
            cluster.kill(slot)
            config = Path(cluster.slots[slot]["dir"], "kernel.toml")
            config.write_text(f'admin_listen = "{address}"\n{config.read_text()}')
            files.append(cluster.operate(slot, "operator", "access", address))
            cluster.restart(slot)
        access.write_text("\n".join(files))
        remote = ["--remote", access, "--identity", identity]
        page.goto(cluster.serve(*remote, "dashboard", "--listen", "127.0.0.1:0")["url"])
        expect(page.locator("#copies .good")).to_have_count(6)

        cluster.kill(5)
        expect(page.locator("#copies tr").nth(1)).to_contain_text("k13away")
        expect(page.locator("#kernels tr").nth(1)).to_contain_text("k1attention2 of 3")


def test_it_charts_the_p99_wait_of_calls(cluster: Cluster, page: Page) -> None:
    client, probe = cluster.client(), cluster.deploy_probe()
    page.goto(dashboard(cluster))
    line = page.locator("#waits path")
    expect(line).to_have_attribute("d", "")
    eventually(lambda: client.call(probe, "add", 1) and line.get_attribute("d"))


def test_a_lone_p99_is_a_dot(cluster: Cluster, page: Page) -> None:
    history = [[2000 * place, value] for place, value in enumerate([5, 5, None, 9000, None])]
    page.route(
        "**/state.json*", lambda route: route.fulfill(json=route.fetch().json() | {"p99_history": history})
    )
    page.goto(dashboard(cluster))
    expect(page.locator("#waits circle")).to_have_count(1)


def test_the_p99_leaves_out_long_polls(cluster: Cluster) -> None:
    client = cluster.client()
    ledger = Ref(cluster.operate(0, "vat", "deploy", "ledger", "example:ledger"))
    client.call(ledger, "open_accounts", 1, 1, 10)
    reader = client.call(ledger, "reader")
    state = dashboard(cluster) + "state.json"

    def p99s() -> list[float | None]:
        return [p99 for _, p99 in json.load(urlopen(state))["p99_history"]]

    eventually(lambda: client.read(reader, "follow") and len(p99s()) >= 2)
    assert set(p99s()) == {None}


def test_it_leaves_out_the_same_long_polls_as_the_alert() -> None:
    [methods] = re.findall('method!~"(.*?)"', (ROOT / "deploy/alerts/vatkeep.rules.yml").read_text())
    usage = subprocess.check_output([PROGRAM, "dashboard", "--help"], text=True)
    assert f"[default: {methods.replace('|', ',')}]" in usage


def test_600_kernels_fit_one_screen_and_text_stays_text(cluster: Cluster, page: Page) -> None:
    def enlarge(route: Route) -> None:
        view = route.fetch().json()
        view["kernels"] = [view["kernels"][0] | {"name": f"k{number}"} for number in range(600)]
        view["kernels"][417] |= {"name": MARKUP, "state": "fenced", "notes": [MARKUP * 50]}
        texts = dict.fromkeys(["id", "vat", "peer", "waits_for", "error", "state"], MARKUP)
        numbers = dict.fromkeys(["kernel", "age_s", "outbox", "outbox_bytes", "awaited", "references"], 417)
        route.fulfill(json=view | {"promises": [texts | numbers], "links": [texts | numbers]})

    page.route("**/state.json*", enlarge)
    page.goto(dashboard(cluster))
    expect(page.locator("#map a")).to_have_count(600)
    expect(page.locator("#map a").last).to_be_in_viewport()
    for table in ["#kernels", "#links", "#promises"]:
        expect(page.locator(f"{table} tr").nth(1)).to_contain_text(MARKUP)
    expect(page.locator("img")).to_have_count(0)
    assert page.locator("html").evaluate("html => html.scrollWidth <= html.clientWidth")

    page.get_by_label("Find a kernel").fill("k599")
    expect(page.locator("#kernel-count")).to_have_text("1 of 1")


def test_old_figures_are_marked_when_the_dashboard_stops_answering(cluster: Cluster, page: Page) -> None:
    page.goto(dashboard(cluster))
    expect(page.locator("#updated")).to_contain_text("Sampled at")
    page.route("**/state.json*", lambda route: route.abort())
    expect(page.locator("#updated")).to_contain_text("not answering")


def test_nothing_is_served_without_the_secret_path(cluster: Cluster) -> None:
    with pytest.raises(HTTPError, match="404"):
        urlopen(dashboard(cluster).rsplit("/", 2)[0] + "/state.json")
