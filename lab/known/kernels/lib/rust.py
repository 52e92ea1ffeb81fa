"""Builds a case's `vat.rs` on the checkout's SDK. It needs a Rust for wasm32-unknown-unknown on PATH."""

import fcntl
import os
import pathlib
import shutil
import subprocess
import sys

from rig import CASE

MANIFEST = """[package]
name = "vat"
version = "0.1.0"
edition = "2024"
[lib]
crate-type = ["cdylib"]
[dependencies]
vatkeep-sdk = { path = "../../crates/sdk" }
[profile.release]
lto = true
panic = "abort"
strip = true
[workspace]
"""
BUILD = "cargo build -q -j3 --release --target wasm32-unknown-unknown --target-dir target"


def build():
    """Call it before `main`, which has no network."""
    work = pathlib.Path("target/case-vats").absolute()
    module = work / f"{CASE.name}.wasm"
    if os.environ.get("CASE_INSIDE"):
        return module
    (work / "src").mkdir(parents=True, exist_ok=True)
    with open(work / "lock", "w") as lock:
        fcntl.flock(lock, fcntl.LOCK_EX)
        (work / "src/lib.rs").write_text((CASE / "vat.rs").read_text())
        (work / "Cargo.toml").write_text(MANIFEST)
        shutil.copy("Cargo.lock", work)
        try:
            subprocess.run(BUILD.split(), cwd=work, check=True)
        except (OSError, subprocess.CalledProcessError):
            print("could not run: the vat does not build")
            sys.exit(2)
        shutil.copy(work / "target/wasm32-unknown-unknown/release/vat.wasm", module)
    return module
