# A lost URL gave a final 404, and later worked
- **Found by:** case operator/10.
- **How it showed:** Between `url keep` and `vat upgrade` it gave `UnknownUrl`.
- **Cause:** Only a URL whose vat had been asked gave 503.
- **Fix:** It gives 503 unless the lists rule it out or its vat has said that it cannot give it. So it does while the vat is missing or too old, a copy's list is unread, or its question waits.
- **Test:** `a_vat_that_was_deployed_after_the_backup_is_asked_once_it_has_its_key_again`, which had expected the 404.
- **Cost:** If the vat never comes back, the URL gives 503 until `url dismiss`.
