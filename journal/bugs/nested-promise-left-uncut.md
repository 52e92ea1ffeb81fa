# A promise within a message gave all of another vat's result
- **Found by:** the known issues.
- **Cause:** Its value never passes through the vat that declared its type, so nothing can cut it.
- **Fix:** A promise leaves only if its value is known to have been cut: this call opened it, or it is of a call to this vat's own method. Any other of an object type or `void` traps, and the message names two ways to write it.
- **Cost:** It stops sound programs, which must await the promise or declare `Sent<unknown>`. An opened promise that was stored counts as uncut, since a field does not record where its promise came from.
- **Test:** `a_promise_leaves_only_if_its_value_can_have_no_undeclared_property` in crates/typescript/tests/typescript/results.rs, seen to fail without the fix.
- **Its own fault:** An independent test got such a promise out as the first variant of a union, since any promise fits `Sent<string>`. The type that a promise came by now counts too.
