# Revoking another escrow's teller succeeded
- **Found by:** the independent test of suspicions (suspicions/07).
- **How it showed:** The teller went on paying.
- **Cause:** Any foreign reference was taken for a repeat.
- **Fix:** Such a reference is called, and the revocation fails unless it is broken.
- **Cost:** A repeat makes one call.
- **Test:** `a_revocation_fails_for_a_reference_that_it_leaves_working`. It was seen to fail without the fix.
