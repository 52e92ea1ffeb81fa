# A new default filled a field that earlier code had left out

- **Found by:** the independent test of the fixes to vats (case vats/447; row 2.5).
- **How it showed:** A revoked overdraft, skipped as `None`, read as 500.
- **Cause:** The schema saved that a field had a default, and not which.
- **Fix:** It saves the default's value, and whether any code may have left the field out. The new code reads that value and compares it with its own
  default, so a function may be renamed or a type widened, and a moved `#[default]` is seen. While calls are open, no default may change.
- **Test:** `a_field_that_a_record_may_lack_keeps_its_default` and `so_does_one_of_a_generic_struct_or_a_tuple` in crates/testkit/tests/sdk/schemas/misreads.rs.
- **Cost:** Each deploy and upgrade calls every default function. One that uses the SDK, whose type is not data, or that is under `serde(bound)`, is
  compared only by its name. The ledger's module grew by 4%.
