# A rebuilt vat ran out of fuel in a method that had fitted

- **Found by:** the review of the fixes to vats, and a lead of the test of vats.
- **How it showed:** A crank had fuel for 2 to 5 times fewer writes than on SDK 0.4, and 10 to 17 times fewer of tagged or
  untagged enums. A call that awaited 100 pages ran out while it replayed them.
- **Cause:** The SDK's checks of each write, read and step came out of the method's fuel, and only the largest value
  that was read earned more.
- **Fix:** Every byte that crosses to or from the host earns `fuel_per_byte`, up to 1,000 million. A loop that only computes still
  gets 50 million. A record is read back after it is written, so that it has earned first. A loop may now reach the limit on
  bytes first, so that throttles its vat too.
- **Test:** `reading_writes_back_leaves_room_for_as_many_as_there_would_be_without` and
  `a_loop_that_ends_at_the_limit_on_bytes_is_throttled_too` in crates/vats/tests/fuel.rs.
- **Cost:** An endless loop that uses the host burns up to 1,050 million fuel, or ends at the limit on bytes. A
  crank still fits fewer long lists of untagged values of 1 to 3 bytes, whose reading costs more than they earn.
