# Clients' connections passed a small memory budget
- **Found by:** a reading of [the work on load](../load-control.md#unfinished-requests) (U26), and then shown on a real kernel.
- **How it showed:** The table has the peak, in MiB, of a kernel with a budget of 128. It began at about 70, and 4,000 clients then connected at once.

  | Each client | Before | After |
  |---|---|---|
  | Is idle after one request | 128 | 89 |
  | Stalls in a head of 31 KB | 305 | 123 |
  | Stalls 60 KB into a body | 197 | 187 to 251 |

- **Cause:** A connection's buffers take 13 to 60 KiB, which nothing counts, and the default of 4,096 connections did not shrink with the budget.
- **Fix:** That default is at most one for each 128 KiB of the budget, and at least 512. Counting heads would have left out the idle ones.
- **Cost:** Under 512 MiB, fewer clients stay connected, unless `connections` is set.
- **Left:** The burst of bodies is W65. It passes within 2 s, and the same clients take 80 MiB if they come over 8 s. The crowd that passed 512 MiB by 55 was not run again, and this changes nothing for it.
- **Test:** `a_small_budget_has_fewer_connections_unless_their_number_is_set` in crates/node/src/memory.rs checks only the rule. The figures come from a variant of lab/known/kernels/09.
