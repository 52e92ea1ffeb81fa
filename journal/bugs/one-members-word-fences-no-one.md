# An ended incarnation serves on, though one peer has told it so (open)
- **Found by:** the independent test of admitted faults (admitted/18).
- **How it showed:** Its successor had neither its store nor its key. The old machine came back, was refused by its only peer, raised an alarm, and confirmed writes.
- **Cause:** That peer has no proof to show, and it takes two members' words to fence.
- **Tried:** Fencing on the word of a kernel's only member. That cured the case, and failed the test
  `a_kernels_only_peer_cannot_fence_it_by_inventing_a_later_incarnation`, so it was undone.
- **Why a roster has no fix:** The true hello and the invented one have the same bytes, from the same key. Any rule that heeds one heeds the other, and lets a
  member stop another. Only a third party's signature tells them apart, such as the governors' admission of the new key.
- **Fix, under governors:** A key that they have replaced passes TLS only to be shown that admission. A kernel that runs with such a key answers no client.
- **Cost:** That includes a kernel whose admission was a mistake, until its `key rotate`.
- **Test:** `a_machine_that_returns_after_the_governors_have_admitted_its_replacement_confirms_nothing` in crates/cli/tests/commands/thefts.rs. It was seen to fail without the fix.
