# The example core gave back an order that was then paid, and lost its cursor
- **Found by:** an independent test (cases libraries/05 and libraries/06).
- **How it showed:** One worker's try was refused while another's was cut off. The payer got the money back, and the other try then paid. And a paused worker saved an old cursor, whose rows had been pruned, so the feed stopped for good.
- **Cause:** Each worker acted as if it were the only one. A refusal leaves the ID unused, so it says nothing of another try.
- **Fix:** A refused order rests until 10 s after its deadline, and is given back only if it is then refused again. A cursor moves only from the place at which its page was read.
- **Tests:** `check_refusals` and `check_stale_pages`, in lab/cores/run.
- **Cost:** A refused order's money comes back after 30 s, and not at once. The core's clock must not be over 10 s ahead of the escrow's.
