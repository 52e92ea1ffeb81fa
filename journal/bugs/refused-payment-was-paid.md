# A payment that a spare hub refused had been paid by the first

- **Found by:** the independent test of banks (banks/16).
- **How it showed:** A notice said `refused`, and the account was debited afterwards.
- **Cause:** The bank took the lack of a line to mean that nothing could be paid. A hold has no line, and neither has a
  call that is on its way.
- **Fix:** The bank keeps the promise of each sending. A lasting error stands only if none is in doubt, and the ledger's
  `id_state` says that the ID is unused.
- **Cost:** An order that a lost hub may have stays open until another hub pays or voids it. A bank needs a ledger of
  0.7.
- **Test:** `no_payment_is_refused_while_another_hub_may_pay_it` in vats/payments/tests/payments/answers.rs, which
  was seen to fail without the fix.
