# An upgrade silently dropped a field or a map

- **Found by:** the independent tests (cases vats/03 and leads/06; rows 1.12 and 2.5).
- **How it showed:** A `BTreeMap` field that became a `Map` read as empty, and was deleted at the next write. So did a
  field that moved into another struct, or was renamed over two upgrades.
- **Cause:** The check guessed at renames: it complained only of a name lost beside one gained, under one parent and in
  one upgrade.
- **Fix:** Every lost object type, map or field is refused unless `Vat::DROPPED` lists it. For a name that is used again, see
  [map-name-reused](map-name-reused.md).
- **Test:** `a_field_does_not_silently_become_an_empty_map` and `a_field_is_dropped_only_on_its_authors_word` in
  crates/testkit/tests/sdk/renames.rs.
- **Cost:** An upgrade that removes something must say so.
