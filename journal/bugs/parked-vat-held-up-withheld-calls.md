# A parked vat held up other vats' withheld calls
- **Found by:** the independent test of the fixes to full disks (case core/721). No release has it.
- **How it showed:** a vat waited with a notice that did not fit. Another vat's call never went on, though the outbox that it waited for had drained.
- **Cause:** withheld calls go one at a time, each once the last has resumed, and a parked vat resumes nothing.
- **Fix:** the next does not wait for a call whose vat is parked for room, is stopped, or cannot be run. Each is still judged as it resumes.
- **Test:** `a_vat_that_waits_with_a_notice_holds_up_no_other_vats_withheld_calls` in lab/sim/tests/scenarios/small_disks.rs.
- **Cost:** none.
