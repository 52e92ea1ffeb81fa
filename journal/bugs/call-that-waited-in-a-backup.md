# After a restore, a call that had run "did not run", or ran again
- **Found by:** an independent test of the fixes to the kernel.
- **How it showed:** A call waited on a promise in the backup, and then ran at a peer. The restored vat rejected that promise, which gave `BadTarget`, or fulfilled it with a new import, which sent the call again.
- **Cause:** Four guards each covered one way on, and assumed that the promise would settle as it had in the lost history.
- **Fix:** One rule (`vats/waited.rs`), for calls behind a promise and sends that were put off. A call from a backup goes on only within its kernel, or by a pair that the backup had. All else is in doubt, and so is any later refusal of it.
- **Why those pairs:** A new incarnation ends them all. Otherwise each peer has confirmed the backup, so a planned move fails no call to a peer that it knew.
- **Cost:** The kernel cannot tell a move from a restore. After either, such a call is in doubt if its promise is rejected, or leads to a kernel that it had never met.
- **Later:** [A new incarnation](peers-call-in-a-backup-ran-again.md) lets no such call go on, even to a local object.
- **Test:** lab/sim/tests/scenarios/backups.rs. Its first three tests were seen to fail without the fix, and the last shows what must still be delivered.
