# One request that a proxy turned away held up a Python client

**Found by** case clients/08. A proxy answered one long request with its own 413, at each try. Every other thread of that client was held until that call's time limit.

**Cause.** That call was the *mark*, whose lateness holds the others, and only a kernel's answer ended a mark.

**Fix.** A try that ends in time, however it ends, is not late.

**Test.** `test_a_request_that_a_proxy_turns_away_at_once_holds_up_no_other`.

**Cost.** None.
