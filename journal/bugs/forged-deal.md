# A buyer settled nothing under a refused deal's ID
- **Found by:** the independent test of money (money/05).
- **How it showed:** The seller saw it funded and committed, and got nothing.
- **Cause:** The arbiter relied on the secrecy of an ID that errors showed.
- **Fix:** The ID has the digest of a secret, which the escrow demands. A digest of the legs would not do, since a buyer could use the same legs with its own `when`. Rulings' errors leave the ID out, which is all that protects deals and escrows of 0.6.
- **Cost:** One form of ID is reserved.
- **Test:** `no_client_can_settle_under_a_refused_deals_id`. It was seen to fail without the fix.
