"""Kernels that run `clerk.rs` on small disks of their own."""

import os
import pathlib

from rig import HERE, Kernel, sh

CLERK = HERE / "clerk.wasm"


def on_own_disk(name):
    disk = pathlib.Path(f"disk-{name}").absolute()
    disk.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk)
    os.chdir(disk)
    kernel = Kernel(name, module=CLERK)
    os.chdir(disk.parent)
    kernel.disk = disk
    return kernel


def free(kernel):
    for name in "one", "two":
        (kernel.disk / name).unlink(missing_ok=True)
