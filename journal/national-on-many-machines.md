# The national target on many machines

**The question.** 0.7.0 ran `cluster-third.toml` once, on 27 machines. Its busiest escrow never recovered from the burst, leaders moved 811 times with no fault, and a settlement took 6,500 µs.
Batches, shedding at the client and a shared patience have since cured the likenesses of those on one machine. Do they hold with 1,000 members of three copies each, and if not, what gives way first?

One machine cannot say: 3,000 processes and their proxies fill 32 cores when idle, and share one disk. The smallest cluster that can is a third of the target's, 30 machines of 8 cores, in three sites that are 4, 30 and 30 ms apart.
