# One false greeting kept a kernel from rejoining after it later lost its machine
- **Found by:** the independent test of peers (case peers/08; row 3.9).
- **How it showed:** After a member had claimed to know incarnation 2^62 - 1, and the directory was lost, every `incarnation
  new` was fenced.
- **Cause:** One limit, 2^62, applied to proved and unproved words alike, and a word outlasted its member.
- **Fix:** A proved number is believed whatever its size. An unproved one raises the next number by 2^48 at most, and goes
  when its member is retired.
- **Test:** `a_false_successor_is_forgotten_with_its_inventor_and_uses_up_no_numbers` in lab/sim/tests/scenarios/nonsense.rs.
- **Cost:** None.
