# A backlog that had drained left the disk "full"
- **Found by:** an independent test, with disks of 140 to 200 MB.
- **How it showed:** Two kernels filled their disks behind a cut, and drained after it. Both refused every call until they were restarted, with half of the disk free.
- **Cause:** A shortage ends when the reserve fits with a second slack. That went by the length of `rows`, which one live page near its end keeps up.
- **Fix:** The second slack goes by the live rows. The reserve that is held is as large as before.
- **Test:** `that_is_so_though_the_disk_has_no_room_for_the_whole_file_again` in crates/store/tests/store/space.rs.
- **Cost:** None.
