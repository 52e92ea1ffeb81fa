# Any upgrade trapped a call that had read a row with a dropped property

- **Found by:** the independent test of TypeScript vats (typescript/07).
- **How it showed:** A payment trapped between its debit and its credit.
- **Cause:** Old code refuses undeclared properties, which may be later code's, and did so in replays too.
- **Fix:** A replay accepts what its first run did. For a row that is first read after the upgrade, see
  old-code-trapped-on-a-dropped-property.md.
- **Cost:** None.
- **Test:** `an_upgrade_does_not_change_how_a_call_replays_a_row` in crates/typescript/tests/typescript/upgrades.rs. It
  failed without the fix.
