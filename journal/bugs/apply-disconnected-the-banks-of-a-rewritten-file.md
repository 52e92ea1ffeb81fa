# Rewriting references as `[[bank]]` disconnected every bank
- **Found by:** case operator/01.
- **Cause:** A teller that has left the file takes its connection with it, though a `[[bank]]` needed that. The bank's old reference to its mandate was revoked too, and made anew.
- **Fix:** Such a teller is revoked alone. The hubs count as takers of a bank's mandate, so it stays in force.
- **Test:** `references_that_become_a_bank_keep_its_connection_and_its_mandate`.
- **Cost:** None.
