# After a burst, repeats kept a kernel refusing for as long as the load lasted
- **Found by:** the first run with 1,000 members. One escrow committed half of 1,340 payments a second, with no fault.
- **How it showed:** in `bench overload`, 0.7.0 committed nothing in time from the fifth second of twice saturation, nor in the 8 s after the load fell to 60%.
- **Cause:** the queue stood unread in sockets, where nothing timed it. Each repeat and each refusal was parsed and looked up on the kernel's thread.
- **Fix:** streams that are behind are read for as long as the kernel works, and the gateway refuses what an overloaded door has no room for. [The design](../refusing-at-the-port.md) has the figures.
- **Test:** crates/gateway/tests/gateway/overload.rs, the tests of `kernel/load/quota.rs`, and `bench overload`.
- **Cost:** most refusals in an overload are now in doubt, and a repeat of a call that has run may get one.
