# Each thread that runs vats copied every module's data
- **Found by:** the independent stress test (case stress/10; row 3.7).
- **How it showed:** 50 vats with 22 MiB of constants each took a busy kernel from 2.4 to over 4 GiB.
- **Cause:** each thread kept up to 256 instances, whatever their size.
- **Fix:** each takes 64 MiB of modules' data, and leaves the other vats to the kernel's thread. Memory at rest is unchanged.
- **Test:** `a_sandbox_shares_only_so_many_bytes_of_anothers_modules` in the tests of crates/sandbox. It was seen to fail without the fix.
- **Cost:** Vats with large constants gain less from more cores.
