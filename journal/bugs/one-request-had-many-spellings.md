# A key in quotes ran twice, and a repeat with its fields in another order was refused

- **Found by:** checking the gateway against RFC 8259 and the IETF's draft for `Idempotency-Key`.
- **How it showed:** `"k"` in the header and `k` by any other route were two calls. A client that restarted and wrote its fields in another order got `KeyReused`.
- **Cause:** A request was known by its spelling: the key's bytes, and the arguments' CBOR.
- **Fix:** The kernel takes a key out of its quotes, and digests a canonical form of the arguments. That form also joins `2.0` with `2`, which JavaScript
  rewrites, and Python's `$map` of integer keys with Rust's quoted ones. References go by their tokens, since their places follow the order of the fields.
  A header that was set twice and joined, `k, k`, is `k` too. So the keys `1` and `1, 1` are one. `1,1` is left alone, since programs make keys so.
  So is `"k";a=1`: no library adds a parameter to one try and not to another.
- **Rejected:** Unquoting in the gateway alone. A key that 0.5 stored with its quotes would then run again, and so would a client that saves the header's value
  and looks that up. Sorting the arguments themselves would change what a vat is given.
- **Tests:** crates/cli/tests/clients/spellings.rs, and `stored_keys_keep_their_outcomes_however_they_were_spelt` on a store of 0.5.0.
- **Cost:** A keyed call's arguments are copied once for each level of maps. A key in quotes takes a second look-up.
