# A kernel's second bank paid from the first one's ledger
- **Found by:** reading, and then an independent test.
- **How it showed:** A kernel had two ledgers, each with a bank. One bank was admitted under the other ledger's name, and debited that ledger with no alarm. The right `admit` was then refused for good, since a bank keeps its name.
- **Cause:** The hub compared only the kernels of a bank and a ledger.
- **Fix:** It asks the bank for its ledger's address before it seats it, and `admit` asks too. All of a bank's calls wait for one stored answer, so a probe cannot overtake the transfer that it asks about. A list of aliases waits for an absent bank only in the second after that was first asked.
- **Test:** `a_kernels_second_bank_cannot_pay_from_the_first_ones_ledger_and_can_be_given_its_own_name`, in `hub_rules.rs`.
- **Cost:** One round trip and one row for each admission. `admit` waits up to a second for a bank that is away, if its ledger is connected.
- **What is left:** A bank of an earlier release cannot say, so it is seated by its kernel, [until it can](upgrade-kept-a-wrong-seat.md).
