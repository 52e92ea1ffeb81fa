# A leader whose certificate had expired kept the lead
- **Found by:** the independent test of earlier leads (case leads/32; row 3.8).
- **How it showed:** No client was served, though two copies were good.
- **Cause:** Expiry only made the copy not ready.
- **Fix:** It is one of a copy's troubles.
- **Test:** `a_leader_whose_certificate_has_expired_hands_over_and_is_named` in crates/copies/tests/copies/health.rs.
- **Cost:** None.
