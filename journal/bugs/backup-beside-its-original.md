# A backup that is started beside its running original may fence both (open)
- **Found by:** the independent test of the operator's tools (case leads/513).
- **How it shows:** The original is idle and the backup is up to date. Within milliseconds both are fenced. Nothing is lost.
- **Cause:** The backup binds its members one by one, and a binding cannot be taken back. If the original gives any member a newer mark meanwhile, each store is
  fenced by some member. By the logs, binding itself brings that on. The backup hangs up at a member's first batch (`be_bound`), perhaps before its own mark has
  been saved there. The member then owes an entry, and dials the roster's address, where the original answers.
- **Tried:** A link was kept from another process of the peer until it had brought a mark. That stops the original's own dial, but not the member's, and the
  case showed as before in three runs of three. It was undone.
- **Not tried:** Besides that, the backup could hang up only once its first batch has left, and a member could save a link's first mark as it arrives. A busy original could still fence both.
- **Test:** the case, in lab/known. Stop the original first to avoid it.
