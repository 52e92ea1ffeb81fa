# Two kernels that owed each other many answers drained 64 a round trip

- **Found by:** the independent test of the core (case scale/302). A member's account brought it in.
- **How it showed:** after one cut, 425,000 of 500,000 calls were open 65 s past the heal, with both kernels idle.
- **Cause:** each took one entry for each that the other acknowledged, so their windows stayed at 64.
- **Fix:** an acknowledgement pays for two, so the windows widen with each round trip, up to the share for answers. To exempt resolutions
  would not do: they can cause entries too, and calls lie among them.
- **Test:** `two_kernels_that_come_to_owe_each_other_many_answers_in_a_cut_settle_them_in_time` in lab/sim/tests/scenarios/nonsense/account.rs.
- **Cost:** a member that acknowledges only some of its answers can have half an outbox's entries waiting, in place of a quarter.
