# Two libraries never reached a sound kernel

- **Found by:** an independent test of assumptions (assumptions/02 and 04).
- **Cause:** Node.js gives up each of a name's addresses after 250 ms, so a distant one that was not the last never answered in time. The Java library named a class of `jdk.net`,
  which a modular program lacks, and the error vanished in a future.
- **Fix:** TypeScript races the addresses itself, as the other libraries do. Java finds those options by name, and reports any failure of an attempt.
- **Rejected:** A `module-info`. Jackson's module has one name in Debian and another in its makers' jars.
- **Test:** `a distant address is still awaited while the next ones are tried` in clients/typescript/test/dial.test.js, and `DialTest`. Both failed without their fixes.
