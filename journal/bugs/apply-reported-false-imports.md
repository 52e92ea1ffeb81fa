# Under load, `apply` reported imports that it had not made
- **Found by:** the independent test of the operator's tools (operator/09).
- **How it showed:** Each false line cost a round, so it seldom finished.
- **Cause:** It judged by the whole kernel's count of imports.
- **Fix:** It keeps the URL of each reference that it has taken, and reports only a new one.
- **Cost:** None.
- **Test:** None in the suites, since it takes a race with other clients. The case was run again.
