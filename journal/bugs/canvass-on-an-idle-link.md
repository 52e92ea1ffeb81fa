# A canvass was never answered over a link that closed as idle

- **Found by:** simulator seed 2286 with one copy, at `510e1094`.
- **How it showed:** what a lost peer held was never let go, and one link was closed and dialled again every second.
- **Cause:** a member kept the asker's link while it asked others, but not while it waited for its own roll call or claims. The question is forgotten with the link, and roll calls are a second apart.
  It needs an `idle_ms` below the asker's `promise_ping_ms`, so the defaults are safe.
- **Fix:** the link is wanted during those waits too.
- **Test:** `a_member_that_owes_a_canvass_its_answer_keeps_the_link` in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** none.
