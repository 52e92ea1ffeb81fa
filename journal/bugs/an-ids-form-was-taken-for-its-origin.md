# An ID's form was taken for its origin

**Found by** cases money/07 and money/09. A customer's `payer` read a wage from another account's payroll, and stopped its row. A client that may debit nothing used up a bank's request IDs.

**Cause.** The bank took any line whose ID looked like a row's or a request's for one. Whoever may debit or credit an account chooses such IDs. `pay` also treated an order as a row if it had the digest of 0.6's `payroll` command, which anyone can compute, and then answered with the other account's payment.

**Fix.** One rule, in `bank/provenance.rs`: a line counts only if the bank has noted that payroll for that account, or that request. Each is noted before it leaves, so a restore brings the note back before the line.
The path for 0.6's command is gone. Such an order is turned away as `unavailable`, since an earlier try may have paid.

**What remains.** Where notes may be missing, the form still counts, since the other choice is to pay twice. That is after a recovery that skipped the log, or an upgrade from 0.6, until the bank has surveyed what is under way; and for the lines that a bank reads before it first catches up. Reserving the form in `pay` was no cure: `settle` does not pass the bank, and times in microseconds have 16 digits.

**Tests.** `no_one_elses_id_uses_up_a_payroll_or_a_request_or_learns_of_it`, with seeds and restores, and `a_payroll_whose_notes_were_skipped_pays_no_one_twice`.

**Cost.** A look-up of the note for each such line. The `payroll` command of 0.6 no longer works.
