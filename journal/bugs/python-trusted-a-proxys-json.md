# The Python client took a proxy's JSON for a kernel's answer

- **Found by:** a gateway that answered with its own 504, whose JSON had a field named `error`.
- **How it showed:** `KeyError`, with no retry and no key, though the call had run. A proxy's own 200 was returned as the result `None`.
- **Cause:** Any object passed, if its status was below 300 or it had an `error`.
- **Fix:** One function matches the verb, the status and the body's shape. Anything else is a try in doubt, which is repeated under its key.
- **Test:** clients/python/tests/test_proxies.py.
