# A pinned URL died for want of a list that had ended before its pin
- **Found by:** cases operator/03 and operator/11.
- **How it showed:** After any replaced machine, move or brief boot of 0.7, the next restore gave 404 for good.
- **Cause:** Any missing list voided every deed. Only boots of 0.7 that had lived for half a second were excused.
- **Fix:** [One rule](../which-lists-a-restore-needs.md), in place of that excuse.
- **Test:** crates/node/src/revocations/seeded.rs, and the tests of a replaced machine and a move in crates/cli/tests/commands/revived_urls.rs.
- **Cost:** Two or three short lines for each boot, and one question to each other copy.
