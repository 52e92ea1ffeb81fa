# Long values stalled a kernel on a full disk, or used up the last of it
- **Found by:** the independent tests of the core and of full disks (case core/260; row 3.1).
- **How it showed:** a kernel that owed megabytes of values to an absent peer answered no one, and two such kernels waited for each other.
  Results that a vat kept, and rows that resumed calls wrote, filled the disk to its end.
- **Cause:** a settled value was copied for each follower, outbox entry and key, and nothing may overtake those. Answers and resumed cranks were not judged.
- **Fix:** in the last of the room a long value is stored once, and the rest refer to it from their own places (loans.rs). A new one is judged while
  it has changed nothing: a call is declined, a resumed call is withheld, and an answer stays in its stream. The kernel looks each second for more space.
- **Still open:** the entries behind an answer that does not fit wait too. To take it needs room, to pass it breaks order, and to fail it loses a true
  result. Room cannot be set aside for it, since any call may return 2 MiB. References and errors are still copied, and 3 MiB of them stall the kernel.
- **Test:** lab/sim/tests/scenarios/small_disks.rs, with two `known_issue_` tests. 2,000 seeds also passed with every value of over 8 bytes lent.
- **Cost:** four tables in row format 4. A lent value keeps its references alive until it is acknowledged. Of the dead letters that share
  one, only the last has it.
