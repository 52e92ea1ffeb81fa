# `close_window` blamed a hub that was up (F14)
- **Found by:** an independent test.
- **How it showed:** With the directory away, a scheme's close said that a hub had not answered.
- **Cause:** The asking hub waited 20 s, just as long as the other waits for its directory, and began first. A hub's first window waits 30 s for that.
- **Fix:** The asking hub waits 3 s longer, and so passes on the other's reason. If it still hears nothing, it names both the hub and its directory.
- **Test:** `a_close_blames_a_hub_only_if_that_is_what_is_away`.
- **Cost:** A question to a hub that has gone silent can fail 3 s later.
