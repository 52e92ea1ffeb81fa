# Lending a value to a key waited for a read
- **Found by:** the independent test of the fixes to full disks, with every value lent. No release has it.
- **How it showed:** on a nearly full disk, the kernel's thread waited for a cold row as an old call with a key ended.
- **Cause:** nothing probed the count of the keys that borrow the value.
- **Fix:** while room is short, it is probed with the call's promise and with the promise that has the value.
- **Test:** `lending_a_value_to_a_key_waits_for_no_cold_row` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** one more row is probed for an old promise while room is short.
