# A file paid through a revoked payee's teller
- **Found by:** the independent test of suspicions (suspicions/39).
- **How it showed:** All its items were paid.
- **Cause:** It kept payees only by name.
- **Fix:** It keeps their tellers and checks them for each chunk. A file of 0.6 has them once it is sent again.
- **Cost:** A read for each item.
- **Test:** `revoking_a_payees_teller_stops_its_items`. It was seen to fail without the fix.
