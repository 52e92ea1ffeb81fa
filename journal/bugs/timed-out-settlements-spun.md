# Behind a full outbox, timed-out settlements retried for as long as the cut lasted
- **Found by:** the independent test at scale (case scale/01; row 3.3).
- **How it showed:** with no traffic the kernel ran 50,000 cranks a second, and holds at a healthy ledger were released up to 56 s late.
- **Cause:** the escrow sent a release behind every unanswered reserve. Those used up its overdraft, and each that was then
  refused was sent again every 500 ms.
- **Fix:** a release waits for its reserve's answer, with no timer, and is not sent at all if the reserve was withdrawn.
- **Test:** `settlements_that_time_out_behind_a_full_outbox_do_nothing_until_the_link_is_back` in
  vats/settlement/tests/settlement/faults.rs.
- **Cost:** a hold that is made after its settlement's refund lasts one round trip longer, and costs the escrow one more crank.
