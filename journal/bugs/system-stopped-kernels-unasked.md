# The system could restart a kernel unasked, or keep it from starting

- **Found by:** the independent test of assumptions, by reading.
- **How it showed:** It was not run, for want of systemd.
- **Cause:** Ubuntu's `needrestart` restarts what apt has replaced. A missing `ReadWritePaths=` fails a start.
- **Fix:** The package exempts its units, and the advised path begins with `-`.
- **Cost:** After an update of the C library, the operator restarts the copies.
- **Test:** scripts/check-release reads the installed files, which lacked both.
