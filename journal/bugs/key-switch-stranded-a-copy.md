# A copy that was away during a rotation of keys never rejoined
- **Found by:** the independent test of the copies (case copies/09) and the independent test of the operator's tools
  (operator/06); row 3.7.
- **How it showed:** It refused both others for good, and one more crash stopped the kernel.
- **Cause:** New keys travel over links that need them, and `key switch` did not look at the other copies.
- **Fix:** `key switch` is refused while a copy is away. An image of a whole machine from before a rotation still needs
  the new keys by hand.
- **Test:** `a_key_is_not_switched_while_a_copy_is_away` in crates/cli/tests/commands/lives.rs.
- **Cost:** With a machine gone for good, replace its copy before rotating.
