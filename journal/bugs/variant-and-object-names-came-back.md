# A variant's or an object type's old name was given to a new one

- **Found by:** the independent test of the fixes to vats (cases vats/440 and vats/442; row 2.5).
- **How it showed:** Paid invoices were paid again once an alias had become a variant, and a dropped voucher for 5000 points paid 5000 euros.
- **Cause:** The [check of reused names](reused-name-read-old-data.md) looked only at fields and maps, and a schema did not say whose alias a variant was.
- **Fix:** It looks at every stored name, and variants have their aliases. An alias may still join two variants. For SDK 0.4, a name that was read and not written is an alias.
- **Test:** `a_variants_name_is_not_given_to_another` in crates/testkit/tests/sdk/schemas/misreads.rs, and
  `an_object_type_does_not_take_over_the_objects_of_another` in crates/testkit/tests/sdk/renames.rs.
- **Cost:** None.
