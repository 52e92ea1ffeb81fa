# A kernel that had grown to three copies took its store for a backup
- **Found by:** the review of the fixes to copies, by reading.
- **How it showed:** It was not shown. A member that was added at another copy would stay out, if the first copy took the lead before that copy's notice reached it.
- **Cause:** The check used the settings of the process's start. The name of the machine's clock does too, which only makes one more outage count as unmeasured.
- **Fix:** It uses the copies in force.
- **Cost:** None.
- **Test:** None. A notice comes over the same link as the votes, and no way was found to hold back only the notice.
