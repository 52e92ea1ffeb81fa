# A default of `now` made a map's entries unreadable

- **Found by:** the independent tests of vats (case vats/73).
- **How it showed:** After an accepted upgrade, `get` trapped with "RefCell already borrowed".
- **Cause:** Map values and awaited results were decoded while the host was borrowed.
- **Fix:** They are copied first, as objects' records are.
- **Test:** `a_default_may_use_the_host_wherever_a_value_is_read` in crates/testkit/tests/sdk/values.rs.
- **Cost:** One copy for each value read.
