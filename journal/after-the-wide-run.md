# Three things that the run on thirty machines left unexplained

They are from [that run](national-on-many-machines.md), and from [the benchmark of overload](load-control.md#streams).

## Outboxes that were not empty

Three had entries at the audit of the run with `spare_wait_ms = 100`, after leaders had changed. An entry that is stuck for good would break a promise.

**The simulator had never spaced a group.** It told no engine how long its syncs took, so no kernel was ever crowded, and none ever held back an entry that only tidies. From seed 6,000,000,000 it does, with a varying load and five spare waits from none to 255 ms.
Every seed must end with all its outboxes empty. With three copies 1,200 seeds did, and 599 of 600 with one. The other ended early, when the judge questioned a refusal on a full disk.

So no stuck entry was found. The likely cause is in the audit: **each new connection begins with an entry**, the marker that compares the two tables, and the drill excuses only the cycle collector's entries.
A lead that moves during the audit connects again, and shows one entry for a round trip. That fits the one example, but the run kept no listing, so it was not shown.

## Leads that moved with no fault

Most moved while each kernel of a machine compiled the same module for itself. That had been cured since, by waiting for a compiler while it shows signs of life.

What is left was seen with 41 kernels of three copies on four cores, which other work also filled. Eight leads moved, and all but one of them in the 1.5 s in which every kernel deployed its modules at once. None moved under load.
In each of the seven, both followers had heard nothing for 0.56 s. That is [W37](../docs/known-issues.md): a leader that is starved for so long cannot be told from a dead one. Nothing was changed.

## Goodput at five times saturation

One more run of streams on near links kept 0.64 of saturation, or 0.72 by CPU, and was calm after 2 s. During the overload the gateway had 10% of the kernel's thread, Linux 10%, and copying 6%.
So a refusal already costs about what it takes to receive its line and send an answer, and no function is worth more than a few hundredths. Reaching 0.9 needs one answer for many lines, which is a change to the protocol. Nothing was changed.
