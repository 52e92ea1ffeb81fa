# The default page of `mandates` trapped
- **Found by:** a test as a user (case money/06).
- **How it showed:** 600 mandates of 200 ranges each made a result of 2.3 MB.
- **Cause:** the page counted only rows.
- **Fix:** it also ends at 20,000 ranges.
- **Test:** `a_page_of_wide_mandates_fits_in_a_message` in vats/settlement/tests/settlement/authority.rs.
- **Cost:** None.
