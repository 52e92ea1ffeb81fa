"""Kernels of one copy or three that a network file sets up. `hub` has the escrow, and each kernel a ledger."""

import rig
from rig import *

OLD = os.environ.get("VATKEEP_0_5")
FILE = pathlib.Path("network.toml")
TERMS = {"debit": [[1, 100]], "limit": 10**9}

LEDGER = """
[[vat]]
kernel = "{name}"
name = "ledger"
module = "example:ledger"

[[reference]]
name = "{name}-mandate"
kernel = "{name}"
vat = "ledger"
method = "mandate"
args = ["m", {{ debit = [[1, 100]], limit = 1000000000 }}]
to = {to}

[[reference]]
name = "{name}-teller"
kernel = "hub"
vat = "escrow"
method = "connect"
args = ["{name}", {{ "$ref" = "{name}-mandate" }}]
"""


class Member(Kernel):
    def __init__(self, name, copies, program, port):
        self.name, self.last = name, 0
        self.nodes = [Node(f"{name}{n}", "127.0.0.1", port + 3 * (n - 1), n) for n in range(1, copies + 1)]
        card = json.loads(sh(program, "init", self.nodes[0].dir, "--name", name, "--json"))
        self.nodes[0].configure("memory_bytes = 268435456")
        for node in self.nodes:
            node.program = program
            if node.number > 1:
                sh("cp", "-a", self.nodes[0].dir, node.dir)
        self.entry = (f'[[kernel]]\nname = "{name}"\nid = "{card["id"]}"\nkeys = {json.dumps(card["keys"])}\n'
                      f'machines = {json.dumps(["m"] * copies)}\ncopies = {copies}\nport = {port}\n')

    def apply(self, *more):
        """At each copy, as the manual says. Returns the exit code and words of each that does not refer to its leader."""
        copy = lambda node: ["--copy", node.number] * (len(self.nodes) > 1)
        said = [node.cli("apply", FILE, *copy(node), *more, must=False, timeout=60) for node in self.nodes]
        return [it for it in said if "go to the copy that leads" not in it[1]]

    def root(self, vat):
        return token(self.cli("vat", "url", vat))

    def attempt(self, target, method, *args, seconds=30):
        status, text = self.send(target, method, args, os.urandom(8).hex(), seconds, each_try=15)
        expect(status in (200, 422), f"{method} at {self.name} gave {status} {text[:300]}")
        return json.loads(text)

    def rows(self, target, method, *more):
        found, after = [], None
        while True:
            page = self.call(target, method, after, None, *more)
            found += page["rows"]
            if page["next"] in (None, after):
                return found
            after = page["next"]


def pass_references(members):
    """Each `.ref` that a kernel's leader wrote goes to every copy of that kernel and of `hub`."""
    for member in members:
        leader = member.roles()[0]
        for path in leader.dir.glob("references/*.ref"):
            is_own = path.name.startswith(f"{member.name}-mandate") or member.name == "hub" and "teller" in path.name
            for node in {*member.nodes, *members[0].nodes} - {leader} if is_own else []:
                (node.dir / "references").mkdir(exist_ok=True)
                shutil.copy(path, node.dir / "references")


def complete(members, *more):
    for _ in range(2):
        for member in reversed(members):
            member.roles()
            said = member.apply(*more)
            pass_references(members)
    return said


def network(copies, program=PROGRAM, ledgers=None, before_start=lambda members: None):
    """`copies` has each kernel's name and count, `hub` first."""
    members = [Member(name, count, program, 25000 + 20 * at) for at, (name, count) in enumerate(copies.items())]
    text = 'version = 1\n[machines]\nm = "127.0.0.1"\n' + "".join(member.entry for member in members)
    text += '[[vat]]\nkernel = "hub"\nname = "escrow"\nmodule = "example:escrow"\n'
    for name in ledgers or copies:
        text += LEDGER.format(name=name, to=json.dumps(["hub"] * (name != "hub")))
    FILE.write_text(text)
    [member.apply() for member in members]
    before_start(members)
    [node.start() for member in members for node in member.nodes]
    said = complete(members)
    expect(all(code == 0 for code, _ in said), f"the network was not completed: {said}")
    return members


def teller(hub, name):
    return {"$ref": token(hub.cli("ref", "import", "-", stdin=(hub.roles()[0].dir / f"references/{name}-teller.ref").read_text()))}


def connect(hub, member):
    mandate = member.call(member.root("ledger"), "mandate", "m", TERMS)
    if member is not hub:
        shared = member.cli("ref", "share", "-", stdin=mandate["$ref"])
        mandate = {"$ref": token(hub.cli("ref", "import", "-", stdin=shared))}
    return hub.call(hub.root("escrow"), "connect", member.name, mandate, key=os.urandom(8).hex())


def restart(member, program=PROGRAM):
    """Of a kernel with one copy."""
    (node,) = member.nodes
    node.stop()
    node.program = program
    node.start()
    member.roles()
