# An upgrade gave a commit another key in a core's feed
- **Found by:** an independent test of [an earlier fix](two-legs-shared-a-cores-key.md) (case late/01, E41).
- **How it showed:** Two credits had one ID and one made-up `~details` reference. After a restore and an upgrade from 3ff6ef27, the core booked 1,000 as 1,500.
- **Cause:** The first such line takes the offer's key. 3ff6ef27 gives each other one its own digest, and the fix gave it a count, so that the keys are the same in any order.
- **Fix:** A core that is older than this code keeps the digests for good, since a restore can bring the earlier code back at any time. The order is made up for by the lines' times: if a recovered line was surely written before the one that took the offer's key, it takes that one's digest. Later cores keep the counts.
- **Not chosen:** Changing the form at the upgrade's time fails after a restore from before that. A note of who has the key would stop a restored bank of 3ff6ef27, which cannot read it.
- **Test:** `a_core_that_is_older_than_its_banks_code_books_each_line_once_through_upgrades_and_restores`, in `identities.rs`, which booked 15 as 25 before.
- **Cost:** 16 bytes in the entry of each recovered credit, at such a bank.
- **What is left (E42):** At such a bank, two of these lines that come back in the other order, with equal or lost times. The first to come cannot know of the second, and nothing then says which had the offer's key. 3ff6ef27 has that fault with any times.
