# `revoke` deleted an object of another type

- **Found by:** the independent test of vats (case vats/22; row 1.12).
- **How it showed:** A caller handed in the shared price list as a ticket, and it was deleted.
- **Cause:** `Ref<T>::revoke` never compared the object's class with `T`.
- **Fix:** It traps on any other object, as `read` and `update` do.
- **Test:** `an_object_of_another_type_is_not_revoked` in crates/testkit/tests/sdk/mistakes.rs.
- **Cost:** One more call to the host for each revocation.
