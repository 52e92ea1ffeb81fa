# A restore gave again only as many pinned URLs as fit in their vat's queue
- **Found by:** an independent test.
- **How it showed:** Of 120,000 readers, 20,000 gave a final 404. An upgrade from 0.7 drew too few deeds in the same way.
- **Cause:** Every question was sent in one turn, and a full queue was taken for the vat's answer.
- **Fix:** They wait in the kernel, and go while half of that vat's queue is free. A vat counts as drawn only after its last.
- **Test:** `more_come_back_than_fit_in_their_vats_queue` in crates/cli/tests/commands/revived_urls.rs.
- **Cost:** One look at an empty map in each slice of work.
