# A URL that was pinned under 3ff6ef27 died in a restore
- **Found by:** an independent test.
- **How it showed:** After the upgrade and a restore it gave 404 for good, even if it had been pinned again.
- **Cause:** The line of a deed and what it seals were changed in place, so each release took the other's for torn.
- **Fix:** Both have their old layout. The boot follows the sealed record, where 3ff6ef27 reads nothing, and a sketch is sealed for another purpose. An upgraded kernel lists each earlier deed again, with its boot. A boot of 3ff6ef27 voids earlier sketches, since it lists no doubts.
- **Test:** `this_release_and_an_early_0_8_read_each_others_deeds` in crates/kernel/src/clients/revival.rs.
- **Cost:** About 300 bytes of `urls.revoked` for each such pin, once. Until then, only the file's order tells whether 0.7 ran after the pin.
