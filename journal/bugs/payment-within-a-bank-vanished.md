# A payment within one bank vanished with its disk
- **Found by:** the independent test of admitted limits (admitted/01 and 03).
- **How it showed:** After one restore a commit was undone and its money spent again, and a refunded ID was paid.
- **Cause:** A try whose ledgers all share its escrow's kernel left no trace elsewhere.
- **Fix:** Its end, or that it is funded, is first sealed and given to any connected ledger at another kernel. That has the form of a mark, so a ledger of 0.6
  keeps it too. The witness casts no vote, so its failure ends no try, and another takes its place. An escrow that has had none stays closed after a restore.
- **Cost:** One round trip and one row at the witness, and a second for each witness that is silent. With none in reach such payments wait, and after 10 s
  new ones are refused. A vat cannot tell how many copies its kernel has, so three copies pay this too.
  With the other fixes since 0.6.0, any swap takes 5% more fuel.
- **Test:** vats/settlement/tests/settlement/witnessed.rs, all of which failed before the fix. The model fails without `InsideHasAWitness`,
  `InsideAwaitsEveryReport` or `WitnessIsBooked`. It also showed that a restored escrow must ask who has an end that its backup has.
