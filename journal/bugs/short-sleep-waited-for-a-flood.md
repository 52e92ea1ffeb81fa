# Another vat's timers stopped a hub for 15 s

**Found by** an independent test, before the hubs' spacing was released. A vat beside a hub had 20,000 sleeps that ended together, each with a call to a peer. Every payment through the hub waited 14 s, against 0.3 s at 3ff6ef27.

**Cause.** Spacing put a sleep of up to 50 ms on each payment's path. Timers fire in their order, and one pacer holds them all while they flood a link.

**Fix.** A plain sleep of up to 100 ms is a pause in work that has been let in, so it passes the timers that are held back. Up to 4,096 do, so short sleeps cannot become a flood of their own. The list is only in memory. Pacing each vat apart would have needed an index of timers by vat, and so a new format.

**Test.** `a_short_sleep_does_not_wait_for_a_flood_of_deadlines`.

**Cost.** Memory for up to 4,096 timers, which a held deadline may have to wait behind.
