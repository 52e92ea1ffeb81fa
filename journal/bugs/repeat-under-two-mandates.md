# A paid settlement's repeat was `not_allowed`

- **How it showed:** A settlement had legs at one ledger under two names, each with a mandate for only its own account. Its repeat at another escrow got `not_allowed`, with the advice not to repeat it.
- **Cause:** Each name is asked about all the legs at that ledger, and checked them against its own mandate.
- **Fix:** A leg may be within any mandate that this escrow has there.
- **Test:** `a_repeat_is_confirmed_though_each_name_of_a_ledger_has_a_mandate_for_only_its_own_leg`
