# The Python client dropped the fields beside a reference

- **Found by:** the independent test of vats (case vats/320; row 2.6). [The fix for tagged references](tagged-reference-was-a-number.md) caused it.
- **How it showed:** `{"outcome": "Declined", "$ref": "URL"}` was returned as a bare `Ref`, just as a payment was.
- **Cause:** Any object with the key `$ref` was taken for a reference.
- **Fix:** One with other keys is a `dict`, with the `Ref` under `"$ref"`. It is `Pairs` if the vat has a key of that name too.
- **Test:** `test_fields_beside_a_reference_are_kept` in clients/python/tests/test_client.py.
- **Cost:** None.
