# A deploy fed a type made-up data, and nothing could excuse it
- **Found by:** the independent test of the SDK's fixes (case vats/563).
- **How it showed:** A type that is stored as text, and panics at text that it never writes, trapped every deploy.
- **Cause:** The search for untagged enums ran before `UNCHECKED` was looked at.
- **Fix:** An excused place is not searched. The search cannot do without made-up data, since a key or an item must be read for the next to be reached. For the same reason it still misses an enum that follows a reference in a tuple (case vats/562); calling each such dead end a doubt would refuse ordinary maps.
- **Test:** `an_unchecked_place_is_not_searched` and `known_issue_an_untagged_enum_after_a_reference_is_not_found` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Such a type's place must be listed in `UNCHECKED`, and the trap does not say so.
- **Since 0.6.0:** [A design](../same-values.md) has replaced this guard and its tests, and closes what it left.
