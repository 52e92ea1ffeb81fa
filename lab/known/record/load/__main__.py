"""An outside check of Vatkeep's promises. See README.md."""

import argparse
import asyncio
import dataclasses
import json
import sys
from pathlib import Path

import doctor
import faults
import history
import judge
import load
import local
import machine
import network


def parser() -> argparse.ArgumentParser:
    top = argparse.ArgumentParser(prog="checker", description=__doc__)
    commands = top.add_subparsers(dest="command", required=True)
    helps = {
        "prepare": "write NET/HOST/KERNEL-COPY for each host, and NET/plan.json for the client",
        "start": "start those of a host's kernels that are not running",
        "load": "open accounts, drive open-loop load, and record it with the final state",
        "judge": "check a history; exit 1 on a broken promise",
        "doctor": "falsify a passing history in many ways; exit 1 unless the judge catches each",
        "local": "prepare, start, load and judge on this machine, with faults",
    }
    made = {name: commands.add_parser(name, help=text, description=text) for name, text in helps.items()}

    def flag(names: str, *words: str, **how: history.Json) -> None:
        for name in names.split():
            made[name].add_argument(*words, **how)

    def path(text: str) -> Path:
        return Path(text).resolve()

    flag("prepare start local", "--vatkeep", type=path, required=True, help="the shipped program")
    flag("prepare start load", "--net", type=path, required=True, help="the folder that `prepare` makes")
    flag("prepare", "--hosts", required=True, help="names, with commas between")
    flag("prepare local", "--kernels", type=int, default=3)
    flag("prepare local", "--copies", type=int, default=3, choices=(1, 3, 4))
    flag("prepare local", "--port", type=int, default=12000, help="the first of the ports to use")
    flag("prepare local judge doctor", "--limit", action="append", default=[], metavar="KEY=N", help="a line of [limits]; also memory_bytes and links.KEY")
    flag("start", "--host", required=True)
    flag("start", "--data", type=path, required=True, help="where the kernels live")
    flag("start", "--logs", type=path, required=True)
    flag("load local", "--rate", type=float, default=200, help="timed settlements a second")
    flag("load local", "--side-rate", type=float, default=400, help="reads, sends, promises and tours a second")
    flag("load local", "--seconds", type=float, default=60)
    flag("load local", "--accounts", type=int, default=200, help="in each ledger")
    flag("load local", "--seed", type=int, default=1)
    flag("load local", "--pulse", type=float, default=0, help="call in bursts this far apart, and between only look up")
    flag("load local", "--timeout-ms", type=int, default=0, help="most settlements' timeout, if not the escrow's own")
    flag("load local", "--ballast", type=int, default=0, help="rows of 2 kB to store first, and to read at random")
    flag("local", "--wire", choices=("proxy", "packets"), default="proxy", help="what cuts: a proxy, or lost packets")
    flag("local", "--round-trip-ms", type=float, default=0, help="between peers, through the proxy")
    flag("local", "--copies-round-trip-ms", type=float, default=0, help="between copies, through the proxy")
    flag("local", "--disk-mb", type=int, default=0, help="give each copy a file system; adds full disks and power cuts")
    flag("local", "--chill", action="store_true", help="keep dropping the system's cache of each store's rows")
    flag("load judge doctor", "--history", type=path, required=True)
    flag("judge doctor", "--faults", type=path, help="the faults.json that `local` wrote")
    flag("load judge local", "--outage", type=float, default=0, help="seconds to allow on top of the promised 60")
    flag("local", "--folder", type=path, required=True, help="a new folder for this run")
    flag("local", "--only", action="append", choices=faults.ALL, metavar="FAULT", help="just this fault")
    flag("local", "--overlap", action="store_true", help="strike every kernel at once, each with faults of its own")
    return top


def settings(args: argparse.Namespace) -> load.Settings:
    return load.Settings(*(getattr(args, it.name) for it in dataclasses.fields(load.Settings)))


def main() -> bool:
    args = parser().parse_args()
    limits = {key: int(value) for key, value in (limit.split("=") for limit in getattr(args, "limit", []))}
    if args.command in ("judge", "doctor"):
        events, struck = history.read_events(args.history), json.loads(args.faults.read_text()) if args.faults else []
        if args.command == "doctor":
            return doctor.run(events, struck, limits)
        return judge.report(history.assemble(events, struck, limits), args.outage)
    if args.command == "start":
        network.start(network.Program(args.vatkeep), args.net / args.host, args.data, args.logs)
        return True
    if args.command == "load":
        asyncio.run(load.run(network.Plan.read(args.net), settings(args), args.history))
        return True
    hosts = args.hosts.split(",") if args.command == "prepare" else [network.LOOPBACK]
    if args.kernels < 2 or (args.command == "prepare" and len(set(hosts)) < args.copies):
        sys.exit("it takes two kernels or more, and a host for each copy")
    plan, program = network.place(hosts, args.kernels, args.copies, args.port), network.Program(args.vatkeep)
    if args.command == "prepare":
        network.prepare(program, args.net, plan, limits)
        for host in hosts:
            print(host, *(copy.name for copy in plan.copies if copy.host == host))
        return True
    machine.isolate()
    return local.run(program, network.place_locally(args.kernels, args.copies, args.port), limits, settings(args), args)


if __name__ == "__main__":
    sys.exit(0 if main() else 1)
