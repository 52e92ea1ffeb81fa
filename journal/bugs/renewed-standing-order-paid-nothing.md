# The manual's standing order, renewed under its name, paid nothing

- **Found by:** the independent test of the manual (user/26).
- **How it showed:** The log had four payments, and the payee two.
- **Cause:** The sample made IDs from the name, and the escrow answered each repeat with its first outcome.
- **Fix:** Both samples keep their names, and refuse one that is used.
- **Cost:** None.
- **Test:** The sample's own test, which the test of the manual runs, in docs/manual/c-vats.md. It failed without the
  fix.
