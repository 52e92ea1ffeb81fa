# A flood of calls that ran aside waited past 60 s
- **Found by:** the witness's `line_order_in_an_overload`, in 5 of 5 runs on a busy machine. That of 0.5.0 held there.
- **How it showed:** 95,000 calls were stored in one vat's queue, and about 5,000 had neither an answer nor a refusal after 60 s.
- **Cause:** a crank runs aside from 2 million fuel, and the door does not wait for it. A vat shed late calls only if its cranks cost over 2 ms. These lay between the two.
- **Fix:** a vat also sheds once a crank has run aside, until its queue is empty. Making the door wait for such a vat was not tried: one long crank would then hold up other vats' callers.
  The refusal for a long queue behind checkpoints also had the text of the door's own overload, whose 20 ms it does not keep. It has its own now.
- **Test:** `a_vat_whose_cranks_are_only_just_long_enough_to_run_aside_sheds_late_calls_too` in lab/sim/tests/scenarios/overload.rs.
- **Cost:** as at a slow vat, such a flood is refused only after it has waited 30 s.
