# One file for a network whose members do not trust each other

The network file has to say who starts with which reference, be shared among all the members, and be applied by each
alone, any number of times. A reference is a secret, so it cannot be in the file. None of this is a matter of speed, so
the options were weighed and not measured.

| Option | Why not |
|---|---|
| The taker asks the home for a reference by its public name, over the link | Every kernel would need a well-known object that any member can call. That is authority that no one passed on, and a new thing to attack. |
| The file holds each reference, encrypted to its taker | A reference exists only after its vat runs, so the shared file would change during every apply, and again with each incarnation. |
| Only vats' roots can be given | Importing a root repeats harmlessly, but a ledger's root can open accounts. A peer should get its teller. |

So the file names a reference, with the call that makes it, and the home's `apply` writes it to a private file for the
taker. `apply` exits with 3 until its part is complete, and says whom it is waiting for.

The call is the only step that is not idempotent by nature. An idempotency key covers a crash between the call and the
file, but lasts 24 hours. The `.ref` file is the lasting record: while it names the present incarnation, the call is not
made again.

`apply` never upgrades, terminates or retires. Each of those can destroy state, and a file that several organisations
edit should not be able to do that to one of them.

## Matching the file, and not only adding to the kernel

Version 0.5.0 compared the file with its own record of calls. So it said "Nothing to change" while a mandate that had left the file
still debited, while one was widened by hand, and while a restored escrow refused its own ledger's teller (case operating: `deleted`,
`drift` and `own`). Only a vat knows whether a reference is still what its call gave, and the record could not list what had been given.

| To see drift | Why not |
|---|---|
| Repeat every call at each apply | It would silently widen a mandate that was narrowed in an emergency, and `teller` or `desk` would give a new object each time. |
| Teach `apply` the ledger's and the escrow's listings | No one else's vat could take part. |
| Store the vat's description of each reference, and compare later | It misses what had drifted before the first description, so all that 0.5.0 set up. |
| **Ask the vat, with the file's arguments** | Chosen. The vat decodes them with the types that it already has. |

| To revoke | Why not |
|---|---|
| The kernel breaks the object | That deletes the object's record and maps, which may be someone's account, and its vat traps at the next use. The ledger would go on listing the mandate. |
| The file names the call that undoes each entry | The entry is gone when it is needed, and no file of 0.5.0 has one. |
| **The vat's `revoke_given`** | Chosen. `apply` then checks that the object has broken, and otherwise does not succeed. |

The list of what was given is one row, by object and not by name: renaming an entry must not revoke a mandate that is still given,
and narrowing a teller must revoke the wider one. For a store of 0.5.0 it is built from the record of actions, which names each
call, and from the `.ref` files. That release kept neither takers nor objects that a later call replaced, so those are not found.

A follower used to exit with 0 after writing its files. If the lead moved between three such applies, all succeeded and none had
looked at a vat. It now exits with 3, as does a kernel that is stopped.
