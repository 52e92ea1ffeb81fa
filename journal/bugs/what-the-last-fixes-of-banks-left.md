# What two fixes of banks left (E44 and E45, open)
- **Found by:** an independent test of those fixes.
- **E44** came with the fix that answers a sent return's repeat among many like returns. A bank reads only 200 of those, and the rest may hold an earlier payer's. Without that fix, every such repeat got a lasting error, with no prune of its payment and no second payer. So the fix stays. To count only a committed part as sent would leave the same fault with the ends swapped. The cure is a look-up by the payment's whole ID, which the rows do not have.
- **E45:** A bank takes its hub's `no_bank` for the other bank's word that it has no details. To go on asking would hold back that commit for ever if the other has left for good. The cure is to ask the scheme's other hubs. It has not been built.
- **Tests:** the cases release/03 and release/02.
