# Stopping a follower aborted a Node.js client under TLS
- **Found by:** the independent test of the client libraries (clients/10).
- **How it showed:** The program's own HTTP connections shared a parser, and it died of SIGABRT.
- **Cause:** The library reset the socket within the request's error event, so Node.js freed that request's parser twice.
- **Fix:** The reset follows the event.
- **Cost:** None.
- **Test:** "a copy that hangs up under TLS leaves the program's other connections alone" in clients/typescript/test/dial.test.js, seen to fail without the fix.
