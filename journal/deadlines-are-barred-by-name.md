# A payment is called off by its name, and not by a time

A payee's bank may release an offer only if its payment can never commit. The ledger used to promise that for every deadline up to its clock's time, and its directory kept the promise.
One sweep under a clock that was a day fast therefore declined every payment with details for a day (case clients/06).

Only the last of these was built. The others were judged by how long they leave a bank shut out.

| Option | Shut out after a fast clock | Why not |
|---|---|---|
| Pass deadlines only up to the offer's own | Up to an hour | Most deadlines are seconds away, so nearly all payments fail meanwhile |
| Pass only times that the steady clock agrees with | Not at all | After a reboot that clock lacks the outage, so offers would be released late by as much, for days |
| Bar each ID with its deadline and its details' hash | Not at all | It costs a row for each offer that runs out |

Bars are pruned with the tries, once both clocks call them old. A floor then takes their place, so a clock that is set back revives nothing.

## A ledger that is shut already

It cannot tell which payments its floor was raised for. Deadlines are at most an hour away, so it could drop the floor 65 minutes after the jump by itself. But a restore loses when that was, and the payer's clock may have been wrong too.

| Option | Why not |
|---|---|
| The bank bars what it has released, and the floor is lowered | Built first. It has no record of an offer that it lost in a restore, or of an order that it gave up and forgot. [One of those was paid](bugs/reopened-ledger-paid-a-refunded-order.md). |
| Lower the floor 65 minutes after the upgrade | An hour with no payments, and it still trusts the clock |
| **Keep the floor, and exempt each new payment from it** | Chosen. It rests on no clock and no memory. An exemption that is lost only has its payment declined. |

A bank exempts a payment as it first stores it, and only while the floor is not behind the deadline. A bank that still calls `pass_deadlines` has the floor rise again, since it relies on it.
