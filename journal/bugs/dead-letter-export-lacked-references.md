# A dead letter's export lacked its target and the references among its arguments
- **Found by:** the independent test of recovery (case recovery/32; row 4.3).
- **How it showed:** Two calls that passed different objects were exported alike, each with `{"$ref": 0}` and no list for the
  index.
- **Cause:** The listing kept only the body of the arguments.
- **Fix:** The export has `target` and `refs`, which name each object or promise by its kernel and number, without its tag.
- **Test:** `a_dead_letters_export_names_its_target_and_the_objects_among_its_arguments` in crates/cli/tests/commands/stuck.rs.
- **Cost:** Two more fields.
