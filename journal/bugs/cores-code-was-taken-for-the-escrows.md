# A core's own reason code came as `ED05`
- **Found by:** an independent test (case answers/07, E34).
- **How it showed:** A JSON core declined with `account_closed`, and the payer's pacs.002 had `ED05`.
- **Cause:** A code did not say who gave it, so the worker went by its spelling.
- **Fix:** Each bank notes whether the reason is the core's verdict, and shows that as `by_core`. No letter changes, since a bank's own verdicts are four fixed ones. A payment's record cannot gain a field while older code has open calls, so the worker looks up a refund whose code could be either's.
- **Tests:** `both_banks_say_whether_a_refunds_code_is_the_cores_own`; `a_cores_own_code_comes_as_it_was_given_and_no_restore_makes_its_offer_pending_again`.
- **Cost:** One look-up for each such refund, which includes each that expires.
