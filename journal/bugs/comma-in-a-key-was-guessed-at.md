# Two idempotency keys were taken for one, and one for two

- **Found by:** the independent test of admitted faults (admitted/21).
- **How it showed:** A call under `1, 1` got the outcome of the key `1`, and never ran. A header that a proxy had joined as `k,k` ran the call of `k` again.
- **Cause:** The kernel guessed what a comma meant.
- **Fix:** The gateway refuses a header that has a comma or a parameter outside quotes. Every other key is taken as it is. Version 0.6 stored `k, k` as `k`, and nothing marks those rows, so `k, k` is `KeyReused` if `k` has that very call.
- **Cost:** A header with a comma needs quotes. One call cannot be made under both `k` and `k, k` at one URL within a day.
- **Test:** `a_comma_in_a_key_is_never_guessed_at` in crates/cli/tests/clients/spellings.rs, seen to fail without the fix.
