"""Two kernels, north and south, that a network file sets up."""

from rig import *

KERNEL = """
[[kernel]]
name = "{name}"
id = "{id}"
keys = {keys}
machines = ["m"]
copies = 1
port = {port}
"""

# The ledger of `giver` gives a mandate to the escrow of `taker`.
MANDATE = """
[[vat]]
kernel = "{giver}"
name = "ledger"
module = "example:ledger"

[[reference]]
name = "{giver}-mandate"
kernel = "{giver}"
vat = "ledger"
method = "mandate"
args = ["{taker}", {{ debit = [[1, 10]], limit = 1000 }}]
to = ["{taker}"]

[[vat]]
kernel = "{taker}"
name = "escrow"
module = "example:escrow"

[[reference]]
name = "{giver}-teller"
kernel = "{taker}"
vat = "escrow"
method = "connect"
args = ["{giver}", {{ "$ref" = "{giver}-mandate" }}]
"""

FILE = pathlib.Path("network.toml")


def apply(node, **options):
    return node.cli("apply", FILE, must=False, **options)


def exchange(north, south):
    """Each applies the file, and sends the other the mandate that it gives. Returns what `apply` said."""
    said = []
    for giver, taker in (south, north), (north, south):
        said.append(apply(giver))
        (taker.dir / "references").mkdir(exist_ok=True)
        for path in giver.dir.glob(f"references/{giver.dir.name}-mandate.ref"):
            shutil.copy(path, taker.dir / "references")
    return said


def network(is_mutual):
    nodes = [Node("north", "127.0.0.1", 7400), Node("south", "127.0.0.1", 7420)]
    text = 'version = 1\n[machines]\nm = "127.0.0.1"\n'
    for node in nodes:
        card = json.loads(sh(node.program, "init", node.dir, "--json"))
        text += KERNEL.format(name=node.dir.name, id=card["id"], keys=json.dumps(card["keys"]), port=node.port)
    text += MANDATE.format(giver="south", taker="north") + is_mutual * MANDATE.format(giver="north", taker="south")
    FILE.write_text(text)
    for node in nodes:
        apply(node)
        node.start()
    exchange(*nodes)
    expect([code for code, _ in exchange(*nodes)] == [0, 0], "the network was not completed")
    return nodes


def restore(node, backup):
    """As in docs/operations.md, "After a lost disk". It is left stopped."""
    node.stop()
    shutil.rmtree(node.dir / "store")
    node.cli("restore", backup)
    node.cli("incarnation", "new", "--yes")
