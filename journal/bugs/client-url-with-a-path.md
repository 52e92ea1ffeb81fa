# `client_url` could have a path, which the libraries dropped
- **Found by:** the follow-up of the testers' leads (case leads/51; row 4.4).
- **How it showed:** Behind a proxy that served the kernel under a path, its URLs worked with plain HTTP and failed in both
  libraries.
- **Cause:** The setting was checked only for its scheme, and the libraries keep only a host and port.
- **Fix:** A path, query, fragment or user in the setting is refused.
- **Test:** `a_client_url_with_a_path_is_refused` in crates/cli/tests/commands/bad_input.rs.
- **Cost:** A kernel that was served under a path needs a host name or port of its own.
