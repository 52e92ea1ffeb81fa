# A retired kernel was not told, so its own promises waited

- **Found by:** the independent reading of the documents.
- **How it showed:** its calls to the kernel that retired it stayed open, as across a cut, until its operator retired that kernel too.
- **Cause:** retiring withdraws the peer's keys, so TLS refused it exactly as it refuses a key that is only being replaced.
- **Fix:** the keys that it had then still pass TLS at the accepting end. The engine reads nothing, and says a goodbye that names its own
  incarnation. The hearer ends its pairs as `PeerRetired`, and refuses that incarnation. It does not retire the peer: a stolen key would then
  lock a member out everywhere for good, whereas any member can already end a pair by beginning another incarnation.
  Two mistakes in it were found by the independent test of the core. The hearer let go of what the other had held, though that one may still be handing
  it on (case core/540); it now keeps that until its own operator retires the other, as before. And a kernel that had lost its store said nothing
  (case core/542); a running store now takes every retirement that `roster.history` has.
- **Test:** `a_reference_that_is_on_its_way_outlives_its_givers_retiring_its_home` in handoff.rs,
  `a_retired_kernel_is_told_so_and_its_promises_settle` and the one after it in lab/sim/tests/scenarios/incarnations.rs, and
  `a_kernel_that_was_retired_and_removed_while_it_was_down_is_told_so_and_frees_its_money` in crates/cli/tests/commands/disks.rs.
- **Cost:** a new table in format 4, and a new list in `roster.history`. A retired key can cost a kernel a TLS handshake and, with three copies, an empty record.
- **Left:** a kernel that was away and cannot dial has no link and is not told.
