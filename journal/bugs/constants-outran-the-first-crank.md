# A TypeScript vat with a large table could not be deployed
- **Found by:** The case stress/10 of 0.6.0, run again for 0.8.0. It could no longer deploy its vats.
- **Cause:** A start or an upgrade takes a digest of every constant, to learn later which have changed. A top level has 80 times a crank's fuel, so it can make far more than a crank can read.
  A table of 5,000 rows, or 2 MB of text, ran out of fuel. Release 0.7.0 deployed 30,000 rows, and 22 MiB.
- **Fix:** That crank gets 256 more fuel for each byte that the top level made, up to the top level's own. At worst it then takes about a second of the kernel's thread.
- **Not chosen:** Taking the digests in the top level would spend its fuel and memory, so a program near either limit would still be refused.
- **Left:** A `Uint8Array` of 8 MiB among the constants makes every call run out of fuel. That used to show at its deployment, and now shows at its first call.
- **Test:** `a_vat_with_as_many_constants_as_its_top_level_can_make_is_deployed_and_upgraded`. Its tables failed on real processes before the fix.
- **Cost:** That second, at a start or an upgrade.
