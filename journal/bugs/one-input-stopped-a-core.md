# One input stopped a core
- **Found by:** cases clients/03 and clients/04.
- **How it showed:** A made-up deadline of 2^63 stopped the example core's feed. Two cores that posted verdicts beside payments paid each other nothing.
- **Cause:** Any number in a reference was shown as a deadline. An envelope's verdicts were sent once its payments had ended.
- **Fix:** A deadline past the year 9999 is not shown, and such a payment can be pruned. Verdicts are sent beside the other messages.
- **Test:** `a_made_up_deadline_is_not_shown_and_is_pruned` in vats/payments/tests/payments/core_rules.rs; `a_payment_is_named_only_by_what_is_true_of_it_and_each_entry_has_its_own_reference` in crates/cli/tests/commands/iso20022.rs.
- **Cost:** None.
