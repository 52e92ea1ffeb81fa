# An order's second refusal had the first one's webhook key
- **Found by:** case user/11.
- **How it showed:** A receiver that ignores keys which it has had showed the order as queued for good.
- **Cause:** The key had only the order's terms.
- **Fix:** A notice counts the earlier refusals on those terms, and the key has that count unless it is zero. A restore replays refusals in order, so the count is the same.
- **Test:** `each_refusal_of_one_order_has_its_own_count_through_a_restore` in vats/payments/tests/payments/core_rules.rs; `a_second_refusal_is_another_event_and_the_first_keeps_its_key` in crates/cli/src/bank/events.rs.
- **Cost:** One row for each refused order, until it is pruned.
