# A pinned teller, desk or reader dies in a restore (open)
- **Found by:** the independent test of admitted faults (admitted/42).
- **How it showed:** `UnknownUrl`, if it was made after the backup.
- **Cause:** The object and its URL are only rows of the store.
- **Fix:** None, and no code has been tried. By reading, it is not enough to log the object and derive its token. The kernel answers a pin and a revocation from its own disk, and tells no vat. Once that disk is lost, a URL that was pinned, one that was revoked and one that has lapsed look alike, so all three would work again.
- **What is needed:** Pins, and all that ends a pinned URL, must wait for the vat's log. The vat must be able to give a rebuilt object its old token, under `urls.revoked` and the records of who has seen it. Revocations in the log must follow the object to its new fingerprint.
- **Test:** lab/known/admitted/42, which is expected to fail.
