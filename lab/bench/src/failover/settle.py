"""Settles each line of stdin, which is an escrow's token and the terms, and prints its status."""

import json
import sys

from vatkeep import Client, Ref


def main() -> None:
    with Client(sys.argv[1:]) as client:
        for line in sys.stdin:
            escrow, terms = json.loads(line)
            for leg in terms["legs"]:
                leg["ledger"] = Ref(leg["ledger"])
            print(json.dumps(client.call(Ref(escrow), "settle", terms, key=terms["id"])), flush=True)


main()
