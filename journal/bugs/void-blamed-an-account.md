# The status of a voided ID blamed an account
- **Found by:** an independent test (E35).
- **How it showed:** The escrow's status and proof of a cancelled, declined or expired payment had the code `no_account`.
- **Cause:** A hub voids an ID by a payment to an account that cannot exist, and the ledger said what it found first.
- **Fix:** The ledger knows that form, and declines it as `declined`, "its payer has voided the ID". An earlier escrow could not read a new code.
- **Test:** `the_escrows_status_of_a_voided_id_blames_no_account`, in `hub_rules.rs`.
- **Cost:** None.
