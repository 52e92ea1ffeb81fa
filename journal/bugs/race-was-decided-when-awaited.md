# A race or a timeout that was awaited later took a late answer

- **Found by:** the independent test of TypeScript vats (reports/08, suspicions/22).
- **How it showed:** An approval won 1.8 s after its deadline.
- **Cause:** Neither began until it was awaited, by when several members had ended.
- **Fix:** They begin at once, as waits that wake the call but do not keep it open.
- **Cost:** One that is never awaited may wake its call once more.
- **Test:** `a_race_or_a_timeout_is_decided_whether_or_not_it_is_awaited_yet` in
  crates/typescript/tests/typescript/waits.rs. It failed without the fix.
