# A kernel that was restored with its old files let in a suspended member

- **How it showed:** The store's mark and `roster.charter` were both from before a suspension, so neither showed that anything was missing. Only the suspended member ran, and its calls were answered.
- **Cause:** A restore waited for the charter no longer than any start does, 0.6 s.
- **Fix:** After a restore or a move, no peer is let in until two members that the kernel dialled have given it their charters, or all if there are fewer. The doubt is among the roster's amendments,
  so it outlasts a restart and holds at every copy. One member would not do: a thief can move its victim's address with the old key, and then answer there.
- **Rejected:** The same wait at every start. Two banks could then not pay each other after a restart while all others were away. Taking only links that the kernel had dialled fails to that same thief.
- **Test:** `a_restored_kernel_with_old_files_lets_no_peer_in_until_two_members_have_given_it_the_charter`.
- **Cost:** In a network of three, a restored kernel waits for both others, with an alarm. `charter leave` and `join` end that.
- **Left:** A whole disk that is rolled back looks like a restart, and two members may both have missed the change.
