# After a restore, a paused kernel ran a repeat again
- **Found by:** case clients/05.
- **How it showed:** The repeat lay in a socket through a pause of 25 s, and was then taken for younger than the restore.
- **Cause:** The gateway allowed 10 s for a request's way, and counted from when it had read the body.
- **Fix:** It counts from the request's head, and adds each stall of its own that the request may have waited through.
- **Test:** `a_request_may_have_waited_through_each_stall_that_ended_within_its_way` in crates/gateway/src/restored.rs.
- **Cost:** One timer a second. A network or proxy that holds a request for over 10 s is still not covered.
