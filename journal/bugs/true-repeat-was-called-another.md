# A true repeat of a paid settlement was refused as `id_used`

- **How it showed:** In a review's random losses, a spare escrow said that a repeat had other legs, and was not to be sent again.
- **Cause:** One ledger could not yet confirm it, and that refusal took the place of the paying try's name. A recall that still waited for another link then left with an empty name, and found nothing.
- **Fix:** No recall leaves once one has failed.
- **Test:** `no_ledger_is_asked_about_a_repeat_once_another_cannot_say`
