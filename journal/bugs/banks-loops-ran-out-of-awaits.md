# A bank's listings trapped at a real bank's size
- **Found by:** Cases banks/02, banks/05, banks/07 and banks/08.
- **Showed as:** `queued` passed `crank_bytes`. `statement`, `balance_at` and `return_payment` passed 256 awaits, or ran out of fuel, at 130,000 to 270,000 lines or holds.
- **Cause:** Slices counted rows, and the loops round them had no `tail!`, since their callers had more to do afterwards. A statement also went through a recovered run by time, past every other run's lines.
- **Fix:** A loop with no bound is a call of its own, which its caller awaits once: `History::find_lines` and `reckon`, and the clerk's `retry`, `await_order` and `await_notes`. A recovered run is read by number. Slices end when their crank is spent. A page of `queued` is cut short after 16 slices.
  A return asks the ledger about its one ID. If the ledger cannot tell, and has over a page of holds, the answer is `unavailable`.
- **Others of its kind:** A return awaited a note for each earlier part, and a queued order a call for each one behind it. A survey took a page in one crank. Pruning had the ledger drop up to 1,000 notes in one.
- **Cost:** One more call within the vat for `statement` and `balance_at`.
- **Test:** `bank_sizes::nothing_traps_in_a_mix_of_every_operation`.
