# A record of a forked term was dated by the other branch
- **Found by:** the copies' world, in seed 94 of `no_copy_that_is_resumed_among_other_faults_…`, once [calm copies](../calm-copies.md) had changed the order of its messages.
- **How it showed:** A new leader was told that its last record was at most 234 ms old, and it was 236.
- **Cause:** A record counts as written after any report of its leader's whose log ended short of it. A leader that was resumed from a snapshot sent such a report, and the next leader then brought a record from before. That was reasoned from the copies' logs, and the fix bore it out.
- **Fix:** Those reports date only what their own leader brings. Loans already had that rule.
- **Left:** A message from before the snapshot that arrives after one from after it could do the same. No test has shown that.
- **Test:** that seed, which fails without the fix.
- **Cost:** Such a record may be given a greater age than it has. Not measured.
