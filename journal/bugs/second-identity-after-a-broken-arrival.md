# A live object got a second identity after its name had once arrived broken
- **Found by:** the independent tests of the core and of leads (cases core/04, leads/07; row 2.4).
- **How it showed:** Two references to one object were not equal, if the first came before its home was on the roster, or
  while an earlier incarnation of the home still answered.
- **Cause:** A new import never looked for a broken reference with its name. A refuted rumour also marked its names as
  refuted by their home.
- **Fix:** Every new import takes over such a reference, under its ID. Only the home's own answer refutes a name.
- **Test:** `an_object_has_one_identity_at_a_kernel_that_adds_its_home_between_two_arrivals` in
  lab/sim/tests/scenarios/handoff.rs.
- **Cost:** One look-up for each new import, while the kernel has any broken reference of this kind.
