"""Runs the chart's scripts, settings and probes as processes, each pod at its own loopback address."""

import os
import random
import shutil
import subprocess
import urllib.request
from pathlib import Path
from typing import Any

import yaml
from cluster import PROGRAM, ROOT, eventually

CHART = ROOT / "deploy/chart"


def run(*words: str | Path, cwd: Path | None = None) -> str:
    return subprocess.run(words, check=True, stdout=subprocess.PIPE, text=True, cwd=cwd).stdout


class Pod:
    def __init__(self, home: Path, objects: dict[str, Any], network: str, index: int) -> None:
        self.root, self.address = home / f"pod-{index}", f"{network}.{index + 1}"
        self.container = objects["StatefulSet"]["spec"]["template"]["spec"]["containers"][0]
        self.swaps = {"0.0.0.0": self.address} | {
            f"bank-{other}.bank.pay.svc": f"{network}.{other + 1}" for other in range(3)
        }
        volumes = {
            "data": {},
            "config": objects["ConfigMap"]["data"],
            "secret": {"key.pem": (home / "bank/key.pem").read_text()},
            "tls": {name: (home / name).read_text() for name in ["tls.crt", "tls.key"]},
        }
        for mount in self.container["volumeMounts"]:
            self.swaps[mount["mountPath"]] = str(self.root / mount["name"])
        for volume, files in volumes.items():
            (self.root / volume).mkdir(parents=True)
            for name, text in files.items():
                (self.root / volume / name).write_text(self.here(text))
                (self.root / volume / name).chmod(0o400)
        self.env = {it["name"]: self.here(it.get("value", f"bank-{index}")) for it in self.container["env"]}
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


def test_three_pods_outlast_a_rolling_restart_and_a_lost_volume(tmp_path: Path) -> None:
    card = yaml.safe_load(run(PROGRAM, "--json", "init", tmp_path / "bank"))
    request = "openssl req -x509 -newkey ed25519 -nodes -keyout tls.key -out tls.crt -subj /CN=test"
    run(*request.split(), cwd=tmp_path)
    values = ["--set-string", f"image=vatkeep:0.6.0,id={card['id']},name=bank,secret=key,tlsSecret=tls"]
    values += ["--set", "publicServiceType=LoadBalancer", "--set-file", f"roster={tmp_path}/bank/roster.toml"]
    run("helm", "lint", "--strict", CHART, *values)
    rendered = run("helm", "template", "bank", CHART, "--namespace", "pay", *values)
    objects = {it["kind"]: it for it in yaml.safe_load_all(rendered)}
    network = f"127.{random.randrange(100, 255)}.{random.randrange(255)}"
    pods = [Pod(tmp_path, objects, network, index) for index in range(3)]
    try:
        eventually(lambda: all(pod.passes("startupProbe") for pod in pods))
        assert not any(pod.passes("readinessProbe") for pod in pods)
        eventually(lambda: pods[0].exec("sh /etc/vatkeep/config/found").returncode == 0)
        pods[0].process.wait()
        pods[0].start()
        eventually(lambda: all(pod.passes("readinessProbe") for pod in pods))
        deploy = "vatkeep vat deploy asker example:questions"
        eventually(lambda: any(pod.exec(deploy).returncode == 0 for pod in pods))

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
    finally:
        for pod in pods:
            pod.stop()
