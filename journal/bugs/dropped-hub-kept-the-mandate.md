# `apply` left a dropped hub its share of the mandate
- **Found by:** case operator/07.
- **Cause:** It only added sharers, and could see only those that had connected.
- **Fix:** `apply` and `join --hubs` call the ledger's `confine_mandate`. `apply` asks before it shuts out one that has connected.
- **Test:** `StrayHub` in `crates/cli/tests/commands/hubs/edits.rs`.
- **Cost:** A share that was given by hand, and has never been used, ends at the next `apply` without a question. No method lists those.
