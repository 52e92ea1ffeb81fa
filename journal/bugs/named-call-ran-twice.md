# A call by a vat's name ran twice under one key
- **Found by:** the independent test of the clients (case clients/641).
- **How it showed:** `vatkeep call counter bump --key once` ran again once the vat's URL had been revoked.
- **Cause:** A key belongs to one URL, and the name then stood for a new one, which its caller never sees.
- **Fix:** The kernel keeps a root's earlier URL. With a key, the name stands for that one for as long as its revocation is remembered, so a repeat or a look-up is `UrlRevoked`, as it is by URL.
- **Test:** `a_repeat_by_a_vats_name_does_not_run_again_once_its_url_is_revoked` in crates/cli/tests/commands/stuck.rs.
- **Cost:** For a day after such a revocation, new keys need the new URL too. A kernel of 0.4.0 ignores the request.
