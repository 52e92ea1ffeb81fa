# One absent bank stopped a Python list's payments to the others
- **Found by:** an independent test.
- **How it showed:** A third of 12,000 orders went to a bank that was down. About 4,000 to a healthy one were never sent.
- **Cause:** Calls that waited filled the stream's 2,048 places, and the silence was taken for a dead stream. The list then judged the kernel by those calls' repeats alone.
- **Fix:** A silent stream is pinged, and if that is answered its open calls give up their places. A list gives up only if neither its stream nor its repeats were served. The time allowed for silence follows `timeout_s`, from 1 to 3 s.
- **Test:** `test_calls_that_wait_hold_up_no_other_of_their_list`.
- **Cost:** A list pauses for up to 1 s for each 2,048 calls that wait. One whose kernel dies midway takes one more `timeout_s` to give up.
