# The Rust client took 15 s to find a leader whose machine had lately rebooted
- **Found by:** the independent test of the clients (case clients/642).
- **How it showed:** A follower lost power and came back, and was then elected. Python's call took 0.6 s, and Rust's 15 s.
- **Cause:** A standby writes nothing while it waits, so it sat for 25 s on a connection that the machine had forgotten. The same 25 s covered connecting.
- **Fix:** It sends TCP probes, as Python's does, and gives up connecting after 5 s.
- **Test:** `a_standby_probes_its_copy_every_second` in crates/client/src/dial.rs checks the socket's options. The fault itself takes root to make.
- **Cost:** A probe a second to each other copy.
