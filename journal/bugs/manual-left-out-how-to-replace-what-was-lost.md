# The manual's steps paid twice after a loss with no backup
- **Found by:** a review of the steps after a restore and the independent test of money (cases money/96, 220 and 240).
- **How it showed:** A replaced ledger that only direct legs had named, or whose escrow was lost too, stayed open, and its payer spent the same money again.
  `apply` at an emptied kernel deployed the escrow under a new name, with no alarm, and a repeated ID paid twice.
- **Cause:** A new ledger closes only if its escrow has met its name, and the manual took that for granted. Only the example's
  README said that a replaced escrow needs its old name.
- **Fix:** The manual alone. It keeps such a ledger from clients until the last step, and gives the escrow's name before `apply`.
  Nothing refuses an operator who does otherwise, so the cases still show it.
- **Test:** None in the project.
- **Cost:** None.
