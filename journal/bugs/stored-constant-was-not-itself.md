# A stored constant was not itself in the next call
- **Found by:** the independent test of the core, the SDKs and the clients.
- **How it showed:** After `this.state = FROZEN`, `this.state === FROZEN` was false.
- **Cause:** Storing copies it, and a frozen value was taken to have no identity.
- **Fix:** A comparison of a constant with an equal value from storage traps, by a hook in QuickJS. So does a lookup in a constant `Map` or `Set`. To trap on storing would have stopped every program that stores its defaults.
- **Cost:** One more hunk in the engine's patch.
- **Test:** `a_stored_copy_of_a_constant_is_never_told_from_it_in_silence` in crates/typescript/tests/typescript/objects.rs, seen to fail without the fix.
- **Its own fault:** The test of this fix found that a sound deep comparison traps too, if it begins with `===`. The engine cannot tell the two apart. The fix stays, since a wrong answer is worse than a trap, and that is a known issue.
- **Tried, and undone:** Storing each constant with its name made its copy `===` to it, and cured the trap. But the independent test of that change found that two copies were then one object that changed apart:
  a `Set` paid one wallet of three, which 0.6 gets right. A row with 7,000 copies could not be read. Those are worse than the trap.
- **Sets and maps:** Each now notes whether its keys include constants or stored copies. A miss by one of the other kind traps if a key is alike. That replaces the wrappers on constant sets, and covers bytes.
  `no_set_or_map_misses_a_stored_copy_of_a_constant_in_silence` failed without it.
- **After an upgrade that changes the constant,** the copy was another value, and `===` was false. A trap on every comparison of a constant with stored data would stop `(this.own ?? DEFAULTS) === DEFAULTS`, which is sound.
  So each deploy saves the digests of its constants, and comparing a new one with a copy of one that is gone traps.
  `a_stored_copy_is_not_told_in_silence_from_a_constant_that_upgrades_have_changed` was the expected failure.
- **That fix's own faults:** An independent test found that comparing a miss with every key ran a set of 300 constants and 300 stored objects out of fuel. Keys are now found by a hash of their contents. It also found that a `StoredMap`'s keys were not noted as copies.
- **Code of 0.7 saved no digests,** so a first upgrade that also changed a constant still gave `false`. Now the kernel loads the old program on the new engine, asks it for its digests in a crank that is never applied,
  and hands them to the upgrade before its arguments. That upgrade loads one more top level, on the kernel's thread. To refuse a changed source instead would have made everyone find and rebuild their old source.
  A program of 0.6 does not load on this engine, so its upgrade is refused unless the new code has no constant data or says that none has changed. What an upgrade changed while the vat ran only code of 0.7 or earlier was never recorded, and is still not known.
  Tests: `a_stored_copy_is_not_told_in_silence_from_a_constant_that_the_upgrade_from_0_7_changes`, and the gate in `stored_banks_end_their_open_deals_and_their_proofs_and_actions_verify`.
