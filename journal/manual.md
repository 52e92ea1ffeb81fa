# A manual beside the reference

## The problem

The docs were 25 reference pages of about 60,000 words, and half of the README was a table of known issues in terms that it had not explained. Three pages each built
a network of their own, so nothing took a reader from a first payment to a recovery.

## Options

| Option | Result |
|---|---|
| Chapters that each start their own network | Not chosen. Each repeats the set-up, and no test would cross from one feature to the next. |
| One network through nine chapters, run in CI as one script | Chosen. It has 7,200 words. Without the Rust vat's build it ran in 17 to 29 s on a busy machine, and it replaces the scripts of the tutorial and the membership page. |
| Shorter wording for the promises | Not chosen. Nearly every clause bounds a promise, so their text moved to its own page as it was. It is still 2,900 words. |
| Cutting the reference to half | Not reached. Thresholds and mechanisms that a module's own comment gives were replaced by links, which halved the pages on the protocol and links. The rest is methods, formats, limits and steps that are written nowhere else. |

The script checks that every line of output in the manual is printed, in order. With the recovered balance changed in the text, it fails.

## Payments by name come first

Until 0.8 the manual began with an escrow at a bank, mandates passed by hand, and written legs. Hubs and `pay` came in chapter 6, though they are all that a bank in a scheme uses, and the chapters on failover, watching and recovery never used them.

| Option | Result |
|---|---|
| Keep the order, and point ahead | Not chosen. A reader learns tellers, desks and legs before making the payment that needs none of them. |
| A hub from chapter 2, with the core on the same network, and hand-made settlements last, on a network of their own | Chosen. It starts three networks, as before. Without the Rust vat it ran in 44 and 45 s, against 45 and 53, in turn on a busy machine. |

## What following it found

A call by a vat's name, given to a follower just after its leader was killed, failed at once and said to run it at the dead copy. Commands now wait for the election.

At a hub, `why` [denied a payment that was still open](bugs/why-denied-an-open-payment.md).
