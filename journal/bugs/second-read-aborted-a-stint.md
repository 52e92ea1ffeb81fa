# Queued calls to large objects aborted a kernel, and then each next leader
- **Found by:** the independent review of the design, and the independent run of seeds (design/01, seeds/02).
- **How it showed:** SIGABRT with "the caller checked it", on several cores. The calls are stored, so whoever took over aborted too.
- **Cause:** A stint reads a call's object twice. The first read could pass the stint's budget of bytes, and the second took a refusal to be impossible.
- **Fix:** That refusal ends the stint, and the kernel runs the call itself. Every other read in code that a stint runs passes its refusal on already.
  Seeds from 3,000,000,000 draw budgets of 32 bytes to 4 KiB. A small row cache was tried for that first, but audits share its budget.
- **Cost:** None.
- **Test:** `seeds_whose_cranks_pass_their_rounds_budget_of_bytes_keep_every_promise` in lab/sim/tests/seeds.rs. Without the fix it failed with the same panic.
