# Tellers outlasted `pay_by_name(false)`
- **Found by:** a review of withdrawn rights.
- **How it showed:** A client went on paying with a teller that its desk had given.
- **Cause:** Only new tellers were refused.
- **Fix:** Desks' tellers are revoked. The root's `payee` has its own.
- **Cost:** A teller that the root's `payee` gave under 0.6 is revoked with them.
- **Test:** `to_stop_paying_by_name_revokes_the_tellers_that_desks_gave_and_no_other`, which failed before the fix.
