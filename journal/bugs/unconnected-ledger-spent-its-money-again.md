# A replaced ledger that was never connected spent its money again
- **Found by:** a known issue of 0.5.0, shown again on real processes.
- **How it showed:** A lost ledger was deployed again at a new kernel ID with its opening balances. Legs that named its root spent them again, with no alarm.
- **Cause:** Such a ledger learns that it is a replacement only from the greeting of `connect`, and legs through the escrow's root needed none.
- **Fix:** An escrow settles only with ledgers that it has connected. See [connections](../connections.md).
- **Test:** `a_ledger_that_takes_a_lost_ones_place_spends_nothing_until_it_is_put_right` in vats/settlement/tests/settlement/connections.rs.
- **Cost:** Whoever named ledgers through the root must connect them once. A replacement that is connected under a new name is still a new ledger.
