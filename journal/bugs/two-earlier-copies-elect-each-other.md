# In a rolling upgrade two copies of 0.4.0 elect each other, and exit
- **Found by:** the last independent check of the record (case record/822).
- **How it showed:** The only upgraded copy led, and was paused. Each winner among the other two exited, since the store's rows had format 4. Nothing confirmed was lost.
- **Cause:** 0.4.0 knows nothing of releases when it votes.
- **Left open in 0.5:** No change to 0.5 can reach two copies that it cannot talk to. They could not serve in any case, and the kernel serves again once the upgraded copy is back.
- **Since 0.6:** the same holds for copies of 0.5 ([why](../breaking-sites.md)).
