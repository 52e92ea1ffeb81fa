"""Kernels that run `desk.rs` on small disks of their own."""

import os
import pathlib
import shutil
import time

from rig import HERE, Kernel, sh, until

DESK = HERE / "desk.wasm"
LEFT_BYTES = 12 << 20


def on_own_disk(name):
    disk = pathlib.Path(f"disk-{name}").absolute()
    disk.mkdir()
    sh("mount", "-t", "tmpfs", "-o", "size=200m", "tmpfs", disk)
    os.chdir(disk)
    kernel = Kernel(name, module=DESK)
    os.chdir(disk.parent)
    kernel.disk = disk
    return kernel


def fill(kernel):
    # The second takes what the reserve gave up.
    for name in "one", "two":
        if (spare := shutil.disk_usage(kernel.disk).free - LEFT_BYTES) > 0:
            sh("fallocate", "-l", spare, kernel.disk / name)
        assert until(60, lambda: kernel.send("note", "x" * 10_000)[0] == 429), "its disk never counted as full"
        time.sleep(2)
