"""A kernel that runs `depot.rs` twice, as `v` and `w`, on a small disk of its own."""

import os
import pathlib
import re

from rig import HERE, Kernel, request, sh, token

DEPOT = HERE / "depot.wasm"


def depot_on_own_disk(megabytes=200):
    disk = pathlib.Path("disk").absolute()
    disk.mkdir()
    sh("mount", "-t", "tmpfs", "-o", f"size={megabytes}m", "tmpfs", disk)
    os.chdir(disk)
    kernel = Kernel("home", module=DEPOT)
    os.chdir(disk.parent)
    kernel.disk, kernel.other = disk, token(kernel.cli("vat", "deploy", "w", DEPOT))
    return kernel


def begin_at_other(kernel, key, method, *args):
    assert kernel.send(method, *args, at=kernel.other, query=f"?key={key}&wait=0")[0] == 202


def status_at_other(kernel, key):
    return request(kernel.node.clients, "GET", f"/v1/refs/{kernel.other}?key={key}&wait=0")[0]


def is_stalled(kernel):
    return bool(re.search(r"^vatkeep_stalled 1", request(kernel.node.clients, "GET", "/metrics")[1], re.M))
