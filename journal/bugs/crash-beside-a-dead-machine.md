# With one machine dead, a crash of a second copy stops the kernel (open for the first minute)
- **Found by:** the independent check of clients' records (case record/12; row 3.8).
- **How it shows:** two copies with intact disks run, and no call does, until `copies force-join`.
- **Cause:** the restarted copy cannot show that its disk is current, so it waits to hear from both others.
- **Why no fix is safe:** A and B have heard nothing from C for any length of time, and at time t A stops hearing B.
  1. C is dead. B crashed at t, and comes back on its own disk. This is the case.
  2. C was only cut off. A dies at t, and the cut heals. B and C are sound, and must confirm writes without A.
  3. As 2, but A is cut off and not dead. B and C cannot tell, so they confirm a write. Then C dies, and B comes back on an image of its disk at t.

  In 1 and 3, A has heard the same, and B has the same disk and no memory. So if they go on in 1, they do in 3, and lose a confirmed write though only one
  disk was rolled back. Any rule must therefore give up 1, or 2, or the promise that one disk may be rolled back. That A was
  leading does not help: in 3 it has been deposed unawares. Nor does a note in B's memory: see memory-vouched-for-an-old-disk.md.
- **With [four copies](../four-copies.md)** the kernel goes on.
- **The trade that was taken:** after a minute, A and B [vote out](../voting-out.md) a silent C, and B then needs to hear only from A. That is safe, and gives up 2 for 1. It also
  stops a kernel that loses A while C is cleanly stopped, and `force-join` cannot mend either, since B is one of only two voters. An empty store under A's number does.
- **Test:** Runs 1 and 3 are `with_one_machine_dead_a_second_restart_waits_for_the_operator` and
  `an_old_disk_and_a_lagging_copy_wait_for_the_one_that_is_up_to_date` in crates/copies/tests/copies/rejoining.rs.
