# A sound link took one entry every 15 s
- **Found by:** seed 23181 of the random simulation (case operator/411).
- **How it showed:** both kernels were idle, and an audit was open after 240 s.
- **Cause:** a member past its share of answers was looked at again when its acknowledgement came, but the outbox shrinks only when it is
  trimmed, 20 ms later. Nothing woke the stream then.
- **Fix:** trimming wakes it.
- **Test:** `a_member_is_heard_again_once_its_acknowledged_answers_are_trimmed` in lab/sim/tests. It is that seed, since no staged
  scenario reached the state, so a change to the kernel may take it elsewhere.
- **Cost:** None.
