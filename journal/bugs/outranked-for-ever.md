# Four copies elected no one while one link was cut
- **Found by:** the independent test of copies (copies/02).
- **How it showed:** After the leader died, the one copy that reached both others never won.
- **Cause:** A copy that could not win withheld its pre-vote for ever.
- **Fix:** It gives way after 0.55 s.
- **Cost:** None.
- **Test:** `four_copies_elect_the_one_that_reaches_both_others_that_are_left` in crates/copies/tests/copies/serving.rs. It was seen to fail without the fix.
