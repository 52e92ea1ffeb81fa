# An escrow with no directory did without a witness that was silent (N8)
- **Found by:** an independent reading of the argument that this had no cure.
- **How it showed:** A payment within one kernel was confirmed during a cut, and a restore lost it.
- **Cause:** After a second's silence such an escrow [went on alone](no-directory-meant-no-witness.md), so that an absent bank would not stop it.
- **Fix:** It goes on asking its ledgers, and after 10 s refuses more such settlements, as one does whose directory is away.
- **What is left:** An escrow that has nothing at another kernel. To refuse there would end every use of a single kernel, whose data is only as safe as its copies anyway.
- **Test:** `an_escrow_with_no_directory_has_a_ledger_elsewhere_as_its_witness_and_waits_for_that`. It takes the place of one that required the answer during the cut.
- **Cost:** With no directory, settlements within a kernel wait while all its ledgers elsewhere are away or refuse.
