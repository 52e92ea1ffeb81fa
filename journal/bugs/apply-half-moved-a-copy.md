# `apply` gave a running copy new addresses, and left it on its old ports
- **Found by:** the independent test of the operator's tools (case operator/665).
- **How it showed:** It failed, but after a restart the copies listened where no member dialled.
- **Cause:** It wrote the roster first. A running copy refuses another port for its fellows, and only `kernel.toml` was put back.
- **Fix:** It refuses before it writes anything, and says to stop the copy first.
- **Test:** `a_kernel_on_three_machines_gets_three_copies_and_survives_its_leader` in crates/cli/tests/commands/network_file.rs.
- **Cost:** None.
