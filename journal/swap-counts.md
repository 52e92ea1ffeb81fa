# Telling the kernel's gain from the protocol's

## The problem

The escrow's protocol and the kernel are both about to change, and the drill's `swap` measures their sum. Version 0.5.0 had also grown dearer than 0.4.0 with no test to say so.

## A swap that does not change

| Option | Verdict |
|---|---|
| Keep running the modules of 0.5.0, with `--modules` | It still works, and is the like-for-like comparison. But their code is not in the tree, and needs a release at hand. |
| A new kind of operation in a workload's `mix` | The existing workloads could not run it, and the checker would need two sets of books for each ledger. |
| `--hold-swaps`: a small vat takes the place of both examples | Chosen. The same files run under the same checker, receipts included. |

That vat, in lab/vats/holds, takes nine cranks a swap, and a test keeps it there. Its own code does less than the escrow's did, so compare it only with itself.

## Counts in CI

`a_swap_costs_no_more_than_it_did` runs 100 lone swaps through a desk on three kernels. Lone swaps share no record, so they log more than saturated ones.

| | Cranks | Fuel | Look-ups | Logged rows | Logged bytes |
|---|---|---|---|---|---|
| The payer's ledger owns IDs, and no receipts are sent | 7 | 177,616 | 783 | 139 | 7,950 |
