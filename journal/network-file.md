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
