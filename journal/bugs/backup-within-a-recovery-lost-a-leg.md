# An escrow's backup from within its recovery left a payment half applied
- **Found by:** a walk of lab/recovery-model.
- **How it showed:** The payee kept the money, and the payer had it back.
- **Cause:** A ledger's gap was closed at its report. Its book then gave it a try that the escrow, restored from in between, never asked it for.
- **Fix:** Every gap is kept until the escrow is whole.
- **Cost:** Such a restore fetches those reports again.
- **Test:** `a_backup_from_within_a_recovery_asks_every_ledger_again` in vats/settlement/tests/settlement/gate.rs, which failed before the fix.
  The model fails without `GapLastsUntilWhole`, in `gap-4`. The wider `full-8` stopped finding that once epochs needed confirming.
