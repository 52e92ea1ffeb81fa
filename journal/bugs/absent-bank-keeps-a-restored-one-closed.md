# One absent bank keeps a restored one closed (open)
- **Found by:** the independent test of admitted limits (admitted/26).
- **Cause:** If an escrow and its ledger are lost together, a payee's ledger may have the only record of a debit. Nothing that is left shows whether it has.
- **Why it stays:** To open sooner spends money twice, as the model's `haste-overdraws` shows. A cure needs every such end at a third kernel before it is said, or the
  directory's receipt before the first payment to a quiet ledger. Either makes a payment need more kernels than its own. Neither was tried.
- **Test:** lab/known/admitted/26-absent-bank-freezes-a-restored-one.
