# What an upgrade may change

## The problem

Release 0.3 checked only that the root could be read, and that no name seemed to have been renamed. Two upgrades passed
and then broke a running vat: a required field added to a map's value, and a raised `version` while calls were open. The
second trapped a settlement after money had moved.

Looking for relatives found more, all now in `crates/testkit/tests/sdk/schemas.rs`:

- the same field in a nested record, a variant, or behind a type alias;
- a narrowed or changed type, a changed key, a lost variant, a `version` with no `from`;
- a default that is added in one upgrade and taken away in the next, and a field that is removed and comes back with another type. Records migrate only when read, so a check against the last code alone misses both;
- removing a field that old code requires, or adding a variant, while calls are open. The manual said that removing a field needed nothing.

## Options

| Option | Why not |
|---|---|
| Read every record at the upgrade | Time grows with the store, and it says nothing of open calls |
| Trace each type's `Deserialize` with a probing deserializer | It sees plain serde types, but not tagged, untagged or flattened ones, which JSON clients favour. It also compiles every type for one more deserializer. Not built. |
| Let open calls finish on migrated records | Needs a `From` in both directions, which loses whatever the new version added |
| **Describe types in the macros, save the schema, compare both ways** | Chosen |

One comparison serves both directions: can this code read all that that code stores? The saved schema keeps retired
places, and reading is transitive, so only the last schema is needed.

The check knows types, not use. It cannot tell whether an open call will ever read the place, or whether a record of an
old version is left. So it refuses, and the author can overrule it by path. That is in the code rather than in a flag,
because the author knows and the operator does not.

## Cost

The check is in every module. Stored through serde and indexed by a `BTreeMap`, it added 75 KB to each. As lines of text
and a sorted `Vec`, it adds 48 KB (the smallest module here went from 110 to 158 KB). It runs only at a deploy or upgrade.
Asking whether calls are open scans the suspended calls on the kernel's thread, and only an upgrade that would strand
one asks.

## From 0.2 and 0.3

Those saved names without types. They show a new required field, a lost variant with fields, and versions. They do not
show a changed type, or anything behind an alias. Reading 16 entries of each of the root's maps catches the usual cases
of those; a changed type in another object's map is still missed on that one upgrade. The names also cannot say that a
field was optional, which at first refused the example escrow's own upgrade.
