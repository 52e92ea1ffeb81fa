# Addresses that could not mean what was typed were accepted
- **Found by:** typing cards and settings as people do.
- **How it showed:** `fd00::2` passed as port 2 of `fd00:`, and `127.0.0.010` was dialled as 127.0.0.8. Other mistakes, such as a no-break space or a certificate that is marked as an authority, were refused unclearly.
- **Cause:** three checks each took nearly any text for a host.
- **Fix:** one check of hosts serves all three. A stored roster is not held to it, since one peer's mistake must not keep a kernel from starting.
- **Test:** the last three in crates/cli/tests/commands/deployments.rs.
- **Cost:** None.
