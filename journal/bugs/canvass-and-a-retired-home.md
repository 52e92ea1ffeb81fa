# A reference arrived dead after one giver lost its disk and the next retired its home

- **Found by:** running down simulator seed 2000008139 with one copy, at `510e1094`, where a canvass was never answered.
- **How it showed:** an object is handed from a first kernel to a second, a third and a taker, and the two in the middle cannot reach its home. The third retires the home, and the second loses its disk.
  The first then let go of the object, and the taker got `NoSuchObject`.
- **Cause:** a member answers a canvass once its claims at *live* homes are answered. A claim at a retired home did not count, although the object could still be in its outbox. If the question
  came before the retirement, the answer instead waited for the member's own canvass to end, which was the seed's failure.
- **A wrong fix:** to stop waiting for an ended home. The seed passed, but that only took away the accident that made one order safe. Asking whether it was safe found the bug.
- **Fix:** a member that has such a claim also waits until its peers have acknowledged all that it had sent. The canvass's next round then waits for their claims.
  With that alone, a second such giver could still lose it in the last round. So the answer names those homes, and one that differs from the last causes another round.
- **Tests:** `a_reference_outlives_a_givers_disk_and_the_next_givers_retiring_its_home`, `…_and_two_more_givers_retiring_its_home` and `an_answer_to_a_canvass_does_not_wait_for_a_claim_whose_home_has_ended`, in lab/sim/tests/scenarios/handoff.rs.
- **Cost:** none without a retirement.
