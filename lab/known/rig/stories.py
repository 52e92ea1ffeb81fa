"""What the cases share besides the kernels: single requests, a small network, and vats in Rust."""

import json
import os
import shutil
import subprocess
from pathlib import Path
from typing import Any

from net import HERE, ROOT, Kernel, Ref, each, introduce

TRACER = HERE / "tracer.wasm"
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
codegen-units = 1
panic = "abort"
strip = true
[workspace]
"""


def request(kernel: Kernel, verb: str, path: str, body: str | None, seconds: float) -> Any:
    return json.loads(kernel.leader().http(verb, f"/v1/refs/{path}", body, seconds)[1] or "{}")


def post(kernel: Kernel, target: Ref, method: str, *args: object, key: str, wait: float) -> Any:
    """One try, which waits so many seconds. Returns the body, or `{}` if none came."""
    return request(
        kernel, "POST", f"{target['$ref']}/{method}?key={key}&wait={wait}", json.dumps(args), wait + 5
    )


def look_up(kernel: Kernel, target: Ref, key: str, wait: float) -> Any:
    return request(kernel, "GET", f"{target['$ref']}?key={key}&wait={wait}", None, wait + 5)


def members(*kernels: Kernel) -> list[Kernel]:
    introduce(*each(Kernel.found, kernels))
    return list(kernels)


def connect_ledgers(
    scheme: Kernel, north: Kernel, *others: Kernel
) -> tuple[Ref, dict[Kernel, Ref], dict[Kernel, Ref]]:
    """Deploys a directory, and returns an escrow at north, with each bank's ledger and teller."""
    directory = scheme.call(scheme.deploy("directory", "example:directory"), "address")
    escrow, ledgers, tellers = north.deploy("escrow", "example:escrow"), {}, {}
    north.call(escrow, "enrol", directory)
    for bank in north, *others:
        ledgers[bank] = ledger = bank.deploy("ledger", "example:ledger", "EUR")
        bank.call(ledger, "open_accounts", 1, 10, 1000)
        bank.call(ledger, "enrol", directory)
        mandate = bank.call(ledger, "mandate", "m", {"debit": [[1, 10]], "limit": 10_000})
        tellers[bank] = Ref(north.call(escrow, "connect", bank.name, bank.give(mandate, north)))
    return escrow, ledgers, tellers


def payment(id: str, payer: Ref, payee: Ref, amount: int) -> dict[str, object]:
    """From account 1 at one teller to account 2 at another."""
    legs = [
        {"ledger": payer, "account": 1, "amount": -amount},
        {"ledger": payee, "account": 2, "amount": amount},
    ]
    return {"id": id, "legs": legs}


def build(source: Path) -> Path:
    """On the checkout's SDK. It needs `cargo fetch`, and a Rust for wasm32-unknown-unknown on PATH."""
    work = ROOT / f"target/case-vat-{source.stem}"
    (work / "src").mkdir(parents=True, exist_ok=True)
    (work / "Cargo.toml").write_text(MANIFEST)
    shutil.copy(ROOT / "Cargo.lock", work)
    shutil.copy2(source, work / "src/lib.rs")
    words = "cargo build -q -j4 --offline --release --target wasm32-unknown-unknown".split()
    subprocess.run(words, cwd=work, env=os.environ | {"CARGO_TARGET_DIR": "target"}, check=True)
    return work / "target/wasm32-unknown-unknown/release/vat.wasm"
