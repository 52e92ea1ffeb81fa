"""Lets a case keep its vat beside it, as `vat.rs`. It is built by `lib/build`, so it needs a Rust for WebAssembly on PATH."""
import os, shutil, subprocess, sys
sys.path.insert(0, os.path.join(os.path.dirname(os.path.abspath(__file__)), "lib"))
from rig import *


def built(rig, variant):
    """Builds the case's `vat.rs` with `cfg(v = variant)`, and returns the module's name for `deploy` and `upgrade`."""
    case = os.path.dirname(os.path.abspath(sys.argv[0]))
    name, copy = "case%s-%s" % (os.path.basename(case)[:2], variant), os.path.join(rig.dir, "source")
    os.makedirs(copy + "/vats/src", exist_ok=True)
    shutil.copy(HERE + "/build", copy)
    shutil.copy(HERE + "/vats/Cargo.toml", copy + "/vats")
    shutil.copy(case + "/vat.rs", copy + "/vats/src/lib.rs")
    code = subprocess.run([copy + "/build", rig.dir, name]).returncode
    if code == 3:
        raise RuntimeError("there is no Rust for wasm32-unknown-unknown on PATH, or the SDK does not build")
    if code:
        raise Refused(name)
    return name
