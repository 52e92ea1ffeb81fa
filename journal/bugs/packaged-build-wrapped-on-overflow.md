# The packaged build did not check for overflow

- **Found by:** an independent test of installing.
- **Cause:** `cargo package` drops the workspace's profile.
- **Fix:** `scripts/package` adds it to the program's manifest, in a copy of the checkout.
- **Rejected:** Keeping it in that manifest, since Cargo then warns at every command. Making the program the workspace's root, which breaks `cargo install --path crates/cli`.
- **Test:** `scripts/check-install packages` looks for the flag in the compiler's command for the kernel.
