# Comparing the vats with 0.7.0

**Problem.** Batches will rewrite how a try is stored and run. The existing tests check stories that someone thought of, and the recovery model checks money, but nothing says that each answer stays as it was.

**Options.**

| | Verdict |
|---|---|
| Record 0.7.0's answers in a file | It fixes the seeds, and the script could never grow. |
| Compare everything, in step | Any change of batching moves where a fault strikes and who gets scarce funds first, so it would fail for every real redesign. |
| Check each run against a model | That is the recovery model, and it knows nothing of codes, fields or listings. |
| **Run both, on scripts with no races** | Chosen. |

**Keeping races out.** Calls that overlap use accounts that never run short, or have one sure cause to fail. Scarce funds are contested only by one client's calls to one escrow, whose order is promised.
Faults at quiet moments are compared exactly, with which calls a cut holds up. After a fault amid a conversation only the last answer is.

That claim is tested: 0.7.0 against itself, with random turns between the calls of a burst, differed in none of 40 seeds and 62,000 answers and pages.

Arguments and answers are plain JSON. The shipped types would drop a field that one side lacks.

**What it leaves out.** Real processes, the gateway, copies, two losses at once, skewed clocks, split ledgers, requests, arbiters, and listings of over one page. A seed takes about 4 s.
