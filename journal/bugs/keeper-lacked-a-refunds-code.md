# A refund's code became `unknown` at a bank with its own escrow
- **Found by:** an independent test (case proof/02). The property test then found a payee's decline.
- **How it showed:** One restore of that bank lost the code, if the ledger elsewhere had declined and was not the only payer's. So did a restore of the payee's bank, and later one of the escrow's.
- **Cause:** The ledger elsewhere is the try's keeper. If it had declined, it was sent no end, and a restored escrow believes a ledger's own code only from the only payer. And a book gave a code only to a payer or a keeper, but a try that has finished no longer says which ledger that was.
- **Fix:** A keeper that declines is sent the end with the sealed code, unless it is the only payer. A book gives a code that has been said to each of the try's ledgers.
- **Test:** `a_refund_keeps_its_code_whoever_pays_beside_its_escrow_and_whichever_banks_are_lost`.
- **Cost:** One more round trip before such a refund is said, as for a payment to an account that another bank lacks. Escrows at a hub have no keepers.
- **What is left:** The code of a deal that its keeper declines, or of a try whose keeper is sent its end before every payer has answered, can still become `unknown`.
