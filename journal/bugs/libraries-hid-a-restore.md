# The libraries did not pass on `restored`
- **Found by:** a review (U11).
- **How it showed:** A second run under a lost key looked like the first. The load's judge named this as a limit.
- **Cause:** A library returns only an answer's result.
- **Fix:** Each client keeps the last restore that an answer named. It is a fact about the kernel, so no result's type had to change. The load reads it, and its judge treats libraries like any client.
- **Test:** `test_a_caller_can_tell_that_a_result_may_be_of_a_second_run`, for each library.
- **Cost:** One look at each answer.
