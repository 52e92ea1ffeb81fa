# A Java order lost its deadline, and notices their `last_shared`
- **Found by:** an independent test (cases libraries/02 and libraries/03).
- **How it showed:** `withDeadline(t).queuedUntil(..)` was paid after `t`, where the bank should have refused the two together. A follower was not told that numbers were used anew after a restore.
- **Cause:** `queuedUntil` used a constructor from before orders had deadlines and details. No library's type for notices had `last_shared`, and Java and Rust drop what their types lack.
- **Fix:** It keeps both, and all four libraries have that field.
- **Tests:** `anOrderKeepsEachOfItsTermsWhicheverComesFirst` and `noticesTellOfRestores`, in Java's `ValuesTest`.
- **Cost:** Java's record `Notices` has a fourth component.
