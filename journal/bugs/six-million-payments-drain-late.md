# Six million waiting calls to the shipped ledger take over 60 s
- **Found by:** the measuring of what the fixes cost (case scale/303; row 3.3).
- **How it showed:** `bench backlog --load payments` settled after 65 to 72 s on an idle machine.
- **Cause:** both kernels' threads are full. A profile beside 0.4.0 shows nothing that spins. Half of the growth is in the vats,
  which read back what they write, and the rest is spread thinly.
- **Fix:** none yet. Counting such calls as more than one entry would keep the 60 s, but refuse the brief's sixth million.
- **Test:** the case, which still fails.
- **Cost:** None.
