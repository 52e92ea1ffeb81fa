"""The OpenAPI description and the metrics, against what real kernels send."""

import json
import re
import subprocess
from http.client import HTTPConnection
from pathlib import Path
from typing import Any
from urllib.request import urlopen

import jsonschema
import openapi_spec_validator
import yaml
from cluster import ROOT, Cluster

from vatkeep import Ref

DESCRIPTION = yaml.safe_load((ROOT / "docs/openapi.yaml").read_text())
CALL, URL = "/v1/refs/{token}/{method}", "/v1/refs/{token}"


def send(address: str, verb: str, template: str, token: str = "", rest: str = "", body: str = "") -> int:
    """Checks the response against the description, and returns its status."""
    path = template.replace("{token}", token).replace("{method}", "") + rest
    upgrade = {"Connection": "upgrade", "Upgrade": "vatkeep-stream/1"} if template == "/v1/stream" else {}
    connection = HTTPConnection(address.removeprefix("http://"))
    connection.request(verb.upper(), path, body, upgrade)
    response = connection.getresponse()
    described: Any = DESCRIPTION["paths"][template][verb]["responses"][str(response.status)]
    if "$ref" in described:
        described = DESCRIPTION["components"]["responses"][described["$ref"].split("/")[-1]]
    for header in described.get("headers", {}):
        assert response.getheader(header)
    if "content" in described:
        kind = response.headers.get_content_type()
        schema = described["content"][kind]["schema"] | {"components": DESCRIPTION["components"]}
        text = response.read().decode()
        jsonschema.validate(json.loads(text) if kind == "application/json" else text, schema)
    connection.close()
    return response.status


def test_the_description_is_valid_openapi() -> None:
    assert list(openapi_spec_validator.OpenAPIV31SpecValidator(DESCRIPTION).iter_errors()) == []


def test_a_kernel_answers_as_described(cluster: Cluster) -> None:
    near = cluster.deploy_probe().token
    far = cluster.introduce(1, cluster.deploy_probe(1), 0).token
    cluster.kill(1)
    cluster.kill(0)
    cluster.restart(0, "[limits]\npeer_outbox_entries = 4")
    made, unknown = cluster.client().call(Ref(near), "make").token, "0" * 32
    exchanges = [
        (200, "post", CALL, near, "make?key=made", ""),
        (202, "post", CALL, near, "hold?key=held&wait=0", "[]"),
        (400, "post", CALL, near, "add", "[1,"),
        (404, "post", CALL, unknown, "add", "[1]"),
        (409, "post", CALL, near, "add?key=made", "[1]"),
        (413, "post", CALL, near, "add", " " * (5 << 20)),
        (422, "post", CALL, near, "add_then_throw?key=thrown", '["no"]'),
        (200, "get", URL, near, "?key=made", ""),
        (202, "get", URL, near, "?key=held&wait=0.01", ""),
        (400, "get", URL, near, "?wait=soon", ""),
        (404, "get", URL, near, "?key=unused", ""),
        (422, "get", URL, near, "?key=thrown", ""),
        (200, "put", URL, made, "", ""),
        (200, "delete", URL, made, "", ""),
        (404, "delete", URL, unknown, "", ""),
        (410, "put", URL, made, "", ""),
        (410, "post", CALL, made, "add", "[1]"),
        (101, "get", "/v1/stream", "", "", ""),
        (200, "get", "/health/live", "", "", ""),
        (200, "get", "/health/ready", "", "", ""),
        (200, "get", "/metrics", "", "", ""),
    ]
    for status, *request in exchanges:
        assert send(cluster.address(0), *map(str, request)) == status, request[:4]
    filling = {
        send(cluster.address(0), "post", CALL, far, f"add?key={key}&wait=0", "[1]") for key in range(9)
    }
    assert filling == {202, 429}


def test_followers_redirect_as_described_and_curl_follows(tmp_path: Path) -> None:
    with Cluster(tmp_path, kernels=1, copies=3) as cluster:
        ready = [send(cluster.address(slot), "get", "/health/ready") for slot in range(3)]
        assert sorted(ready) == [200, 503, 503]
        probe, follower = cluster.deploy_probe(ready.index(200)), cluster.address(ready.index(503))
        assert send(follower, "post", CALL, probe.token, "add", "[1]") == 307
        curl = ["curl", "-sL", f"{follower}/v1/refs/{probe.token}/add", "-d", "[1]"]
        assert json.loads(subprocess.check_output(curl)) == {"result": 1}


def test_metrics_pass_promtool_hold_no_secret_and_feed_every_alert(cluster: Cluster) -> None:
    probe = cluster.introduce(1, cluster.deploy_probe(1), 0)
    cluster.client().call(probe, "add", 1)
    with urlopen(cluster.address(0) + "/metrics") as response:
        metrics = response.read().decode()
    subprocess.run(["promtool", "check", "metrics"], input=metrics, text=True, check=True)
    assert re.search("[0-9a-f]{32}", metrics) is None

    alerts = ROOT / "deploy/alerts"
    subprocess.run(["promtool", "test", "rules", alerts / "vatkeep.test.yml"], check=True)
    used = set(re.findall(r"vatkeep_\w+(?:\{.*?\})?", (alerts / "vatkeep.rules.yml").read_text()))
    assert used
    assert [name for name in used if not re.search(series(name), metrics, re.MULTILINE)] == []


def series(selector: str) -> str:
    if excluding := re.fullmatch(r'(\w+)\{(\w+)!~"(.*)"\}', selector):
        name, label, excluded = excluding.groups()
        return f'^{name}{{(.*,)?{label}="(?!({excluded})")'
    return f"^{re.escape(selector)}[ {{]"
