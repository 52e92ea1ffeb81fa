"""The manual's examples run as they are printed, against the installed packages."""

import os
import re
import subprocess
from pathlib import Path

from cluster import ROOT, Cluster
from drive import INSTALLED, Banks


def example(language):
    page = (ROOT / "docs/reference/clients.md").read_text()
    return re.search(f"```{language}\n(.*?)```", page, re.DOTALL)[1]


def test_each_example_settles(tmp_path):
    with Cluster(tmp_path, kernels=3) as cluster:
        banks = Banks(cluster, "rust", accounts=1, balance=200)
        refs = zip(["ESCROW", "TELLER_A", "TELLER_B"], [banks.escrow, *banks.tellers], strict=True)
        urls = {name: f"{cluster.address(0)}/v1/refs/{ref.token}" for name, ref in refs}

        def run(*command):
            return subprocess.check_output(command, cwd=INSTALLED, env=os.environ | urls, text=True)

        Path(INSTALLED, "typescript/pay.mts").write_text(example("ts"))
        tools = ROOT / "clients/typescript/node_modules"
        options = ["--strict", "--module", "nodenext", "--skipLibCheck", "--typeRoots", tools / "@types"]
        run(tools / ".bin/tsc", *options, "typescript/pay.mts")
        assert run("node", "typescript/pay.mjs") == "committed\n"

        main = "import vatkeep.*; class Pay { public static void main(String[] args) {"
        Path(INSTALLED, "Pay.java").write_text(main + example("java") + "} }")
        assert run("java", "-cp", "java/*", "Pay.java") == "COMMITTED\n"
        assert banks.drivers[1].do("balance", banks.ledgers[1], 1)["balance"] == 400
