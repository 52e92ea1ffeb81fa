# Modules of 0.4 could still be deployed, and paid twice
- **Found by:** two expected failures of 0.5.0.
- **How it showed:** a replacement escrow of 0.4 paid an ID again, and two arbiters came to one key.
- **Cause:** kernels installed them, and newer modules had code to serve them.
- **Fix:** no kernel installs one, escrows and ledgers refuse them, and the arbiter has no key.
- **Test:** vats/settlement/tests/settlement/left_by_0_4.rs.
- **Cost:** A ledger cannot tell an escrow of 0.4 from one of 0.5 that has not connected it, so it refuses both.
