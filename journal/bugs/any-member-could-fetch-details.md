# Any member could fetch a payment's details
- **Found by:** a reading of `Letter::Fetch`, and then shown by a member's own vat.
- **How it showed:** A member that knew a payment's terms was sent its names, accounts and remittance by either bank.
- **Cause:** The terms' hash was taken as proof of having the line. But the escrow's readers have it too, and a guess of the details can be checked against it.
- **Fix:** A bank lends details only to the other bank of the offer, by the name that the hub gives the sender. It keeps that name if the line has another, since a stranger can pay on an open offer's terms.
- **Tests:** `a_member_that_knows_a_payments_terms_gets_no_details_of_it`, in `hub_rules/mole.rs`, which failed before; `either_bank_gets_its_details_back_if_one_is_split_off`.
- **Cost:** A restored bank whose hub calls it otherwise than the payment's hub did gets no details back, and raises `details_lost`. The other bank still has them.
