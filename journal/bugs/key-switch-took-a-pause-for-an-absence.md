# `key switch` took a moment's silence for a copy's absence

- **How it showed:** Its test failed once on a loaded machine. The output was not kept, and 40 more runs under load passed. Pausing a copy for a moment just before the last `key switch` fails it
  every time, so that is one possible cause. [Notices that crossed](older-notice-replaced-a-newer.md) are another.
- **Cause:** The command waited 5 s for a copy to save the key, but judged its reach and its troubles by one look.
- **Fix:** It waits for all three.
- **Test:** `a_key_is_not_switched_while_a_copy_is_away` now makes that pause.
