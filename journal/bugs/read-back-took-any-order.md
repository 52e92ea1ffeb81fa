# A list could be read back in another order

- **Found by:** the review of the fixes to vats, by reading (row 2.6). The fix for hash tables with a fixed hasher caused it.
- **How it showed:** `[2, 1]` was confirmed in a list or array whose `deserialize_with` sorts, and read as `[1, 2]`.
- **Cause:** The comparison passed over the order of every list, since any might be a hash table.
- **Fix:** A list's order counts unless the type that is iterated has "hash" in its name, or is serde's buffer, which hides that type.
- **Test:** `a_list_that_would_be_read_in_another_order_is_refused` and `a_hash_table_is_the_same_in_any_order` in crates/testkit/tests/sdk/values.rs.
- **Cost:** A type that copies a hash table into a `Vec` to write it must sort that. The order of a map, and of a list in a flattened enum's variant, still does not count.
