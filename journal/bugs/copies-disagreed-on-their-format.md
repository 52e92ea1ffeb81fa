# Copies disagreed on which format was in force
- **Found by:** cases core/01, core/02 and core/04.
- **How it showed:** A machine that was put back to 0.7 after the upgrade was filled and led. Then every copy panicked at each start: "an open batch has its keys".
  A far or refilled copy of a kernel that never ran 0.7 trapped `fingerprint` with "finish the upgrade", and changed a stored reference's fingerprint.
- **Cause:** Each process and store decided for itself that the upgrade was over. A leader of 0.7 logs the counts of its own 76 tables, so the 77th then passed for empty.
- **Also:** A vat of this release could be installed while a copy ran a program that lacks one of its imports.
- **Fix:** [The log says](../format-in-the-log.md), an earlier program is ignored, and such a vat is refused until then. A boot counts the open batches again if an earlier program logged the counts last.
- **Tests:** crates/copies/tests/copies/formats.rs, and two in crates/kernel/tests/modules.rs.
- **Cost:** Store format 5. The first boots after an upgrade read every open batch's keys, until the next checkpoint.
