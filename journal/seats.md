# Seats: a hub's authority follows addresses

**The problem.** Five cases moved money from the wrong ledger, because a hub trusted a name. Two facts shaped the fix. An escrow never gives a name to another ledger. And a hub admits a thousand banks before any has started, so it cannot check a name when it is admitted.

| Option | Why not, or why |
|---|---|
| Check only in `admit` and `enlist` | A name may be connected to another ledger after its admission, and stored pairs stay wrong. |
| Ask the escrow in each call | A round trip for every list. |
| Keep each name's address, and compare it in each call | One more read for every list, and for each of its payees' banks. |
| Move unchecked pairs out of `banks` and `names` | Calls that an upgrade finds open read those maps, and would tell a bank "not admitted" of a payment that is pending. |
| **Keep checked pairs in maps of their own** | Chosen. A payment reads these in place of the old two, and only a miss asks the escrow. |

These were weighed by reading, and only the last was built.

**A wrong guess.** At first a list of aliases for a bank that had no seat yet was answered "ask alone", to keep any wait out of that path. A payroll's first list then paid no row by alias, and the hub's spacing never learnt its least time. So `find_all` seats its payees first, for one more read for each bank in a list.

**Renaming is refused.** Windows now follow a ledger through its names, since stored state has such banks. But an escrow keys an open payment by its payer's name, so after a change the hub would say that it is not paying one that it is. Other banks' queues and aliases keep the old name too. A refusal has none of these corners.

**A stopped pair gets `unavailable`,** and not `not_allowed`. A bank takes a lasting error to mean that nothing is being paid, and would end its queue.

**At first the check was by kernel,** so two banks of one kernel could have each other's names. The hub now [asks the bank too](bugs/second-bank-paid-from-the-first-ones-ledger.md).
