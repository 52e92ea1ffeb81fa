# A key that a lapsed admission had withdrawn could add another

- **Found by:** reading, to write the test of a decision that crosses an appointment.
- **How it showed:** The kernel that had the admission kept the stolen key out, but took any key that the thief added with it.
- **Cause:** The lapse put the seat back in its earlier generation, where only a member's own withdrawals cut off heirs.
- **Fix:** A lapsed admission cuts off each key that its withdrawn ones added, unless it names that key. The seat is then in dispute.
- **Test:** `a_key_that_a_lapsed_admission_withdrew_can_add_no_other`.
