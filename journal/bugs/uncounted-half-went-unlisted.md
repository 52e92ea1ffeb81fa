# A lost half of an exchange went unlisted if its lines stated no count
- **Found by:** a review of the escrow's fixes (case money/90; row 1.10).
- **How it showed:** The surviving lines of direct legs, or of 0.4's, summed to zero, so `missing.py` passed them.
- **Cause:** It took lines with no `legs` for whole.
- **Fix:** It lists them unless the escrow knows the ID as committed. The client's repeat brings that about only if the
  ledgers have all its legs.
- **Test:** `so_it_does_for_direct_legs` in vats/settlement/tests/settlement/model.rs, on the model's copy of the
  program.
- **Cost:** `missing.py` takes the escrow's reader. After an escrow's restore, every such settlement that it forgot must be
  repeated by its client.
