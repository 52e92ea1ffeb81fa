"""Runs the chart's scripts, settings and probes as processes, each pod at its own loopback address."""

import os
import random
import shutil
import subprocess
import urllib.request
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
import yaml
from cluster import PROGRAM, ROOT, eventually

CHART = ROOT / "deploy/chart"


def run(*words: str | Path, cwd: Path | None = None) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, cwd=cwd).stdout


def container(objects: dict[str, Any]) -> Any:
    return objects["StatefulSet"]["spec"]["template"]["spec"]["containers"][0]


class Pod:
    def __init__(self, home: Path, objects: dict[str, Any], network: str, index: int) -> None:
        self.root, self.address = home / f"bank-{index}", f"{network}.{index + 1}"
        self.swaps = {"0.0.0.0": self.address} | {
            f"bank-{other}.bank.pay.svc": f"{network}.{other + 1}" for other in range(3)
        }
        volumes = {
            "data": {},
            "config": objects["ConfigMap"]["data"],
            "secret": {"key.pem": (home / "bank/key.pem").read_text()},
            "tls": {name: (home / name).read_text() for name in ["tls.crt", "tls.key"]},
        }
        for mount in container(objects)["volumeMounts"]:
            self.swaps[mount["mountPath"]] = str(self.root / mount["name"])
        for volume, files in volumes.items():
            (self.root / volume).mkdir(parents=True)
            for name, text in files.items():
                (self.root / volume / name).write_text(self.here(text))
                (self.root / volume / name).chmod(0o400)
        self.recreate(objects)

    def recreate(self, objects: dict[str, Any]) -> None:
        self.container = container(objects)
        self.env = {it["name"]: self.here(it.get("value", self.root.name)) for it in self.container["env"]}
        self.env["PATH"] = f"{Path(PROGRAM).parent}:{os.environ['PATH']}"
        self.start()

    def here(self, text: str) -> str:
        for old, new in self.swaps.items():
            text = text.replace(old, new)
        return text

    def start(self) -> None:
        self.process = subprocess.Popen(list(map(self.here, self.container["command"])), env=self.env)

    def stop(self) -> None:
        self.process.terminate()
        self.process.wait()

    def exec(self, line: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(self.here(line).split(), env=self.env, stdout=subprocess.PIPE, text=True)

    def passes(self, probe: str) -> bool:
        url = "http://{}:{port}{path}".format(self.address, **self.container[probe]["httpGet"])
        try:
            with urllib.request.build_opener(urllib.request.ProxyHandler({})).open(url):
                return True
        except OSError:
            return False


def render(home: Path, *more: str) -> dict[str, Any]:
    card = yaml.safe_load(run(PROGRAM, "--json", "--dir", home / "bank", "member", "card"))
    values = [
        "--set-string",
        f"image=vatkeep:0.8.0,id={card['id']},name=bank,secret=key,tlsSecret=tls",
        *more,
    ]
    values += ["--set", "publicServiceType=LoadBalancer", "--set-file", f"roster={home}/bank/roster.toml"]
    run("helm", "lint", "--strict", CHART, *values)
    rendered = run("helm", "template", "bank", CHART, "--namespace", "pay", *values)
    return {it["kind"]: it for it in yaml.safe_load_all(rendered)}


@pytest.fixture
def pods(tmp_path: Path, request: pytest.FixtureRequest) -> Iterator[list[Pod]]:
    run(PROGRAM, "init", tmp_path / "bank")
    certify = "openssl req -x509 -newkey ed25519 -nodes -keyout tls.key -out tls.crt -subj /CN=test"
    run(*certify.split(), cwd=tmp_path)
    network = f"127.{random.randrange(100, 255)}.{random.randrange(255)}"
    objects = render(tmp_path, *getattr(request, "param", []))
    count = objects["StatefulSet"]["spec"]["replicas"]
    pods = [Pod(tmp_path, objects, network, index) for index in range(count)]
    try:
        eventually(lambda: all(pod.passes("startupProbe") for pod in pods))
        assert not any(pod.passes("readinessProbe") for pod in pods)
        eventually(lambda: pods[0].exec("sh /etc/vatkeep/config/found").returncode == 0)
        pods[0].process.wait()
        pods[0].start()
        eventually(lambda: all(pod.passes("readinessProbe") for pod in pods))
        deploy = "vatkeep vat deploy asker example:questions"
        eventually(lambda: any(pod.exec(deploy).returncode == 0 for pod in pods))
        yield pods
    finally:
        for pod in pods:
            pod.stop()


def test_three_pods_outlast_a_rolling_restart_and_a_lost_volume(tmp_path: Path, pods: list[Pod]) -> None:
    # A real pod's settings are read-only, so there it is refused. Either way it must not be undone.
    vault = tmp_path / "vault"
    for pod in pods:
        assert pod.exec(f"vatkeep archive set {vault}").returncode == 0
        for other in pods:
            for folder in [other.root / "secret", Path(other.env["VATKEEP_DIR"])]:
                if not (folder / "archive.key").exists():
                    shutil.copy(Path(pod.env["VATKEEP_DIR"], "archive.key"), folder)

    for pod in reversed(pods):
        pod.stop()
        run("chmod", "-R", "g+rwX", pod.root / "data")
        if pod is pods[0]:
            shutil.rmtree(pod.env["VATKEEP_DIR"])
        pod.start()
        eventually(lambda: all(pod.passes("readinessProbe") for pod in pods))
    eventually(lambda: any("asker" in pod.exec("vatkeep vat list").stdout for pod in pods))
    eventually(lambda: all(pod.exec("vatkeep archive verify").returncode == 0 for pod in pods))

    lock = Path(pods[1].env["VATKEEP_DIR"], "store/lock")
    pods[1].stop()
    changed = lock.stat().st_ctime_ns
    pods[1].start()
    eventually(lambda: pods[1].passes("readinessProbe"))
    assert lock.stat().st_ctime_ns == changed
    assert all(pod.passes("livenessProbe") for pod in pods)


@pytest.mark.parametrize("pods", [["--set", "copies=2"]], indirect=True)
def test_a_pair_must_be_asked_for_and_outlasts_either_volume(tmp_path: Path, pods: list[Pod]) -> None:
    assert (len(pods), render(tmp_path)["StatefulSet"]["spec"]["replicas"]) == (2, 3)
    with pytest.raises(subprocess.CalledProcessError):
        render(tmp_path, "--set", "copies=1")
    for pod in pods:
        pod.stop()
        shutil.rmtree(pod.env["VATKEEP_DIR"])
        pod.start()
        eventually(lambda: all(pod.passes("readinessProbe") for pod in pods))
    eventually(lambda: any("asker" in pod.exec("vatkeep vat list").stdout for pod in pods))


def test_a_restart_takes_no_copy_while_another_is_down_and_the_leader_last(
    tmp_path: Path, pods: list[Pod]
) -> None:
    assert render(tmp_path)["StatefulSet"]["spec"]["updateStrategy"]["type"] == "OnDelete"

    def leader(pod: Pod) -> Pod:
        return pods[int(yaml.safe_load(pod.exec("vatkeep --json copies status --wait").stdout)["leader"]) - 1]

    down = [pod for pod in pods if pod is not leader(pods[0])][-1]
    down.stop()
    # It passes each command to this test, and takes an exit status and a line of output.
    (tmp_path / "kubectl").write_text('#!/bin/sh\necho "$@" >&3; read -r code text; echo "$text"; exit $code')
    (tmp_path / "kubectl").chmod(0o700)
    command = ["sh", "-c", f'PATH="{tmp_path}:$PATH" exec timeout 300 "{CHART}/restart" bank pay 3>&1 >&2']
    deleted = []
    with subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as script:
        for line in script.stdout or []:
            code, text = 0, ""
            match line.split():
                case ["--namespace=pay", "get", "statefulset", "bank", *_]:
                    text = str(len(pods))
                case ["--namespace=pay", "delete", "pod", name]:
                    deleted.append(pod := pods[int(name[-1])])
                    assert all(other.passes("readinessProbe") for other in pods if other is not pod)
                    assert len(deleted) != 2 or pod is not leader(pod)
                    pod.stop()
                    pod.start()
                case ["--namespace=pay", "exec", name, "--", *words]:
                    inside = " ".join(words).replace("wget", "busybox wget").replace("127.0.0.1", "0.0.0.0")
                    done = pods[int(name[-1])].exec(inside)
                    code, text = done.returncode, done.stdout
                case _:
                    pytest.fail(line)
            print(code, *text.split(), file=script.stdin, flush=True)
    assert (script.returncode, deleted[0], len(deleted), set(deleted)) == (0, down, 3, set(pods))


def test_a_backup_is_restored_in_stopped_pods(tmp_path: Path, pods: list[Pod]) -> None:
    backup = tmp_path / "backup"
    eventually(lambda: any(pod.exec(f"vatkeep backup {backup}").returncode == 0 for pod in pods))
    stopped = render(tmp_path, "--set", "stopped=true")
    assert not {"startupProbe", "livenessProbe"} & container(stopped).keys()
    for pod in pods:
        pod.stop()
        shutil.rmtree(pod.env["VATKEEP_DIR"])
        pod.recreate(stopped)
    eventually(lambda: pods[0].exec(f"vatkeep restore {backup} --new-incarnation --yes").returncode == 0)
    for pod in pods:
        assert pod.process.poll() is None
        pod.stop()
        pod.recreate(render(tmp_path))
    eventually(lambda: all(pod.passes("readinessProbe") for pod in pods))
    eventually(lambda: any("asker" in pod.exec("vatkeep vat list").stdout for pod in pods))


def test_a_compiler_is_killed_for_memory_before_its_kernel() -> None:
    with (
        (ROOT / "crates/vats/wasm/probe.wasm").open("rb") as module,
        subprocess.Popen(
            ["vatkeep-compiler"], executable=PROGRAM, stdin=module, stdout=subprocess.PIPE
        ) as child,
    ):
        assert child.stdout is not None
        assert child.stdout.read(1)
        assert Path(f"/proc/{child.pid}/oom_score_adj").read_text() == "1000\n"
