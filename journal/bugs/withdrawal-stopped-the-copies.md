# Withdrawing a key that other copies still used stopped the kernel
- **Found by:** the independent test of operators' tools.
- **How it showed:** After a rotation at one copy of three, the withdrawal was signed for good, and no command mended it.
- **Cause:** Only this copy's key was checked.
- **Fix:** Copies report their keys. A command refuses a withdrawal that would shut out half of them, and asks if it would or might shut out any.
- **Cost:** At a stopped copy, or with one away that has not said, the withdrawal needs `--yes`. A copy that runs 0.6 does not say, and an edit of the roster's file is not checked.
- **Test:** `a_key_is_not_withdrawn_from_under_the_copies_that_use_it` in crates/cli/tests/commands/thefts.rs. It was seen to fail on 0.6.0.
