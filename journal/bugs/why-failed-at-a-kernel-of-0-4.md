# `why` failed at a kernel of 0.4.0
- **Found by:** the follow-up of the testers' leads.
- **How it showed:** Between installing the program and restarting the kernel, `why` gave "an admin frame is malformed".
- **Cause:** It sent a search that 0.4.0 does not have.
- **Fix:** It leaves that search out there, and says so.
- **Test:** None in the suite, which has no program of 0.4.0. It was run against one by hand, before and after.
- **Cost:** None.
