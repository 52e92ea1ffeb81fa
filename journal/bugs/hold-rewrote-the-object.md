# Listing references to large objects rewrote them all, and the kernel aborted at every start
- **Found by:** the independent test of leads (case leads/18; row 1.4).
- **How it showed:** a call that returned 2,200 references to objects of 2 MB made a record of over 4 GiB. Listing 100 wrote 600 MB.
- **Cause:** a node's counts of holds and exports were in its row, so each change of them logged its whole value.
- **Fix:** the counts of a node of over 512 bytes change in a small row of their own, and go back when the node is next written.
  No stored row has to be rewritten for this. The fields are private, so nothing can read a count that is out of date.
- **Test:** `one_crank_holds_exports_and_watches_many_large_objects` in lab/sim/tests/scenarios/large_steps.rs. The seeds' records are now padded too.
- **Cost:** one more row, and perhaps one more read, for each large node that is passed around. Its own row is still read ([within the budget](listing-kept-every-object.md)).
