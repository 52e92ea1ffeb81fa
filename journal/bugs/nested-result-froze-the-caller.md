# A deeply nested result froze the caller's kernel for 2 s each time that a client read it
- **Found by:** the independent test of peers (case peers/12; row 3.9).
- **How it showed:** 2 million zeros inside 250 maps held the kernel's thread past its peers' patience.
- **Cause:** Writing a result as JSON looked through each map, and all that it held, to choose its form.
- **Fix:** One pass finds the form of every map.
- **Test:** `the_work_on_a_result_does_not_grow_with_its_depth` in crates/api/tests/transcode.rs.
- **Cost:** A result is always read twice.
