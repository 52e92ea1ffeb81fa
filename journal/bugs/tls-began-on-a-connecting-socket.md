# Node.js died, or never exited, if a name's first address did not answer
- **Found by:** the independent test of the client libraries (clients/01, clients/09).
- **How it showed:** SIGSEGV under TLS. Without TLS, a program that called `localhost` never ended.
- **Cause:** Node.js tries each address with a new handle. TLS kept the closed one, and `unref` had applied only to it.
- **Fix:** Both wait for the `connect` event.
- **Cost:** None.
- **Test:** "a name whose first address is refused is reached under TLS" in clients/typescript/test/dial.test.js, which died of SIGSEGV without the fix.
