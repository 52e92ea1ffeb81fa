# A ledger's failed message refunded every settlement in it
- **Found by:** cases money/01 and limits/03, and for a payee's full disk an independent test.
- **How it showed:** With no fault, 5,800 of 20,000 funded payments were refunded for good as `declined`, since another account's had trapped their ledger. A payee's full disk refunded queued payments as `busy`.
- **Cause:** The escrow took any failure of a message, but for a lost ledger or a busy payer, as a vote against each try in it. A failed message of ends put all its legs in doubt, and closed the link.
- **Fix:** No failure refunds. Tries that shared the message [go again alone](../a-trap-is-no-verdict.md). One that fails alone, or meets a full queue or disk, is an error to repeat, and its ID stays unused.
- **Tests:** `a_trap_costs_only_the_settlement_at_fault_and_not_its_id` and `a_payees_full_disk_uses_up_no_id`, in `escrow_rules.rs`. The search of every state in `settlement-core` asserts it too.
- **Cost:** None until a ledger traps. Then each try of that message takes two more round trips, and its own messages.
