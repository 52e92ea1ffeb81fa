# A call waited behind a peer's calls at each of its steps, and took over 60 s

- **Found by:** the independent check of the record (case record/98).
- **How it showed:** a peer kept 4 s of work queued at a slow vat. A method elsewhere that awaited 24 short calls to it took over a minute.
- **Cause:** only clients' calls were overtaken.
- **Fix:** a peer's call may be overtaken while all that the peer has sent since is queued at the same vat, or only concerns collection. That is the
  order that a slower link would have given, so no program can depend on another. The shortest line goes first.
- **Test:** `a_call_that_has_begun_does_not_wait_again_and_again_behind_another_kernels_calls` and
  `nothing_that_a_peer_has_caused_overtakes_its_earlier_calls` in lab/sim/tests/scenarios/overtaking.rs.
- **Cost:** a flooding peer's calls at a slow vat may wait a third longer, and take 16 bytes each while they do.
- **Left:** the waits still add up behind the caller's own kernel, whose calls must run in the order sent. So they do behind a peer that goes on to
  resolve a promise or call another vat: what that sets off must see the effect of its earlier calls. Shedding sooner is no cure, since any
  standing wait adds up to 60 s over enough steps. The `known_issue_` test in overtaking.rs shows the first.
