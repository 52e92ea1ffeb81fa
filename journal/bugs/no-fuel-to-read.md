# A crank had no fuel for what it read

- **Found by:** the independent tests (cases vats/17, vats/10 and vats/16; rows 2.6 and 3.4).
- **How it showed:** A map value of 600 KB was confirmed, and could be neither read nor removed. After any upgrade, an
  open call ran out of fuel on an object of 90 KB. A vat with large enums deployed, and could not be upgraded.
- **Cause:** Fuel grew only with the bytes delivered, and not with map values, other objects or the saved schema.
- **Fix:** A crank also gets `fuel_per_byte` for the largest value that it reads, and four times that on old code or in
  an upgrade, which compare what they read. Paying for every read would have let a loop run for seconds. The default is
  500, since a write is now read back. Deployed modules gain too.
- **Test:** crates/vats/tests/fuel.rs.
- **Cost:** A crank that reads 2 MiB and then loops burns 1,000 million fuel before it is stopped.
