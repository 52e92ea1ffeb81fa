# A pinned teller, desk or reader dies in a restore (open)
- **Found by:** the independent test of admitted faults (admitted/42).
- **How it showed:** `UnknownUrl`, if it was made after the backup.
- **Cause:** The object and its URL are only rows of the store.
- **Fix:** None has shipped. [A trial](../alternatives/pins-in-the-log.patch) logs each pinned token with its object's terms. After a restore the escrow makes the object again, and the kernel gives it the old token. It runs in the test kit only, where the test makes the calls that a kernel would.
- **What worked:** A teller and a desk from after the backup paid and answered through two restores, within their scope. `revoke_teller` of the rebuilt teller outlasted a third, since each rebuilding logs the new fingerprint.
- **What failed:** Two ways in which a revoked teller pays again, each shown by a test in the patch.
  A URL that the kernel revoked comes back, since the kernel tells no vat, and forgets a revocation whose URL the backup lacks.
  A teller that one backup has is made a second time all the same, so its revocation misses the log's entry, and an older backup revives it.
- **What is needed:** Pins, and all that ends a pinned URL, must wait for the vat's log. The kernel must say which tokens it lacks, and check each against `urls.revoked`. By reading, the log also needs each URL's source, or an operator's withdrawal would miss what they had made. A token in the log would also give the URL to whoever has the recovery key and the directory.
- **Why it was left:** A lost URL fails loudly and moves no money. Half of this cure revives revoked ones.
- **Test:** lab/known/admitted/42, which is expected to fail.
