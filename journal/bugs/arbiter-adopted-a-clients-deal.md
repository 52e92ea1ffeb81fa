# An arbiter adopted a client's deal that named it (W56)
- **Found by:** an independent test.
- **How it showed:** A client funded a deal with the arbiter as its `when_from`, and lost its own `when`. The arbiter then had a deal of that name, and refused another.
- **Cause:** It took any funded deal that named it for one that it had lost.
- **Fix:** It adopts none unless its kernel has lost state.
- **What is left:** After such a loss it cannot tell. A key of its own would not help one that is deployed anew, and the ID has no room for a proof: a secret that followed from the key would give a reopened deal its old ID, and revive its old parties.
- **Test:** `an_arbiter_that_has_lost_nothing_adopts_no_clients_deal`, which was an expected failure.
- **Cost:** If an arbiter is terminated and deployed again, and its escrow is restored at the same time, a deal of the first waits for the escrow's `cancel`.
