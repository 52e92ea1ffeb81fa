# A deposed leader with a hung disk took calls that it never answered
- **Found by:** the independent test of the copies (case copies/15; row 3.8).
- **How it showed:** Its clients hung, and `/v1/leader` gave 200.
- **Cause:** It saved the new term before it told its kernel to stop.
- **Fix:** The step that deposes a leader only stops its kernel. The next saves the term.
- **Test:** `a_deposed_leader_stops_its_kernel_before_it_touches_its_disk` in crates/copies/tests/copies/slow_disks.rs.
- **Cost:** None.
