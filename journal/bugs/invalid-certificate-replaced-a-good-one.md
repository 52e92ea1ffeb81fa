# A certificate that was not valid replaced a good one
- **Found by:** the independent test of clients (case clients/125).
- **How it showed:** Every new client failed. For one that began tomorrow, the copy said that all was well.
- **Cause:** Whatever parsed was loaded, and nothing looked at the beginning of its life.
- **Fix:** It does not replace one that is valid. A copy that starts with one that is not valid yet is sick, as with an expired one.
- **Test:** `a_certificate_is_warned_of_before_it_expires_and_its_renewal_is_loaded_unasked` in crates/cli/tests/node/certificate.rs.
- **Cost:** None.
