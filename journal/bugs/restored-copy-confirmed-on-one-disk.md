# A kernel of three copies confirmed writes on one disk after a restore
- **Found by:** the test of admitted faults (admitted/38).
- **How it showed:** The restored copy served while the others were being filled.
- **Cause:** Its kernel must record that it is a backup before others are filled from it, and the tenure that did so went on to serve.
- **Fix:** That tenure releases nothing, and ends once its boot is committed. The next begins when a second copy votes, or after `force-join`.
- **Cost:** The outage lasts until the copies are filled.
- **Test:** `a_restored_copy_confirms_nothing_on_its_disk_alone_even_if_it_is_forced_or_its_store_is_opened_again` in crates/copies/tests/copies/rejoining.rs. It was seen to fail without the fix.
- **Since 0.8:** `force-join` no longer lets it serve from that disk. See [two copies](../pairs.md).
