# The manual's steps for going back to one copy gave a kernel that did not serve
- **Found by:** a later independent test of the operator's tools (case recovery/84).
- **How it showed:** The restored copy waited for the other two.
- **Cause:** The steps left `[copies]` in kernel.toml.
- **Fix:** The manual and `restore` give the missing step.
- **Test:** None of its own: the change is to the words. The case passes when it follows them.
- **Cost:** None.
