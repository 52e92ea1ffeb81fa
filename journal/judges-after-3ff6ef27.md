# Judges that changed with the fixes after 3ff6ef27

Three answers changed on purpose, so the judges that knew the old ones failed. An independent reader checked each change.

| Judge | Change | The reader's verdict |
|---|---|---|
| The witness, on a full disk | Any leg's full disk may give an error to repeat. A refund for it is no longer excused. | Stricter |
| The comparison with 0.7 | A repeat of another escrow's refund may say `refunded_before` | Too wide at first: it also excused the first refund's own row. It now needs another escrow to have given that refund. |
| The same | An escrow may list a repeat that 0.7 had lost, or list it earlier | Too wide at first: any escrow's `committed` would do. It now needs the same escrow's. It still does not check that there was a restore. |

`three_disks_that_suddenly_stall_cause_no_election` failed once at a load of 110 on 32 cores, and has failed about one run in twenty under load before. The likely cause is a leader that was kept from a core, which is rightly replaced; that was not measured. Its kernels now run at a higher priority. Its limits, timing and assertions are the same, but the reader notes that this changes a fault test's conditions.

Two cases need a changed step. In money/05 the forged commit is now refused, so it is asked for with `ask`. In core/01 the old program is now refused, so the wait for three sound copies must be allowed to end. Expecting two at once was too weak: that passes on 3ff6ef27.

## An independent reading, up to 8417f7a7

Each change that accepts more was held against the promises and references of 3ff6ef27. The Rust judges were read, and not run. The simulator's oracle did not change.

| Judge | It now accepts | Verdict |
|---|---|---|
| The load, `repeat` | A key that a restore had taken was used again with the same answer, and then got another | **Wrong,** and refused at 3ff6ef27. The second use is stored, so it binds. Strict again, with a forgery. |
| The load, `is_too_far` | A core's plain error for a deadline over an hour away | Right for a new order. **Wrong** for a repeat whose earlier try had paid and was left in doubt. Strict again, with a forgery, for payments. For returns it still goes only by earlier answers. |
| The load, `same_backups` and `has_lost_a_time` | Lines with no balance or time, and `time_unknown`, after a restore that keeps its incarnation | Right. That is a recovery, and each must fall within it, unless that kernel's clock was wrong. |
| The load, `terms_of` | `paid_before` or `id_used` if the reference or the details differ | Right. That is another order. |
| The load: payrolls' rows, openings in flight, linked hubs | What only its new clients do | Right. Nothing checks that a payroll's row does not time out early. |
| The drill, `is_one_of_two` | An unmeasured outage if two machines of the escrow's kernel were down together | Right: "if its escrow cannot tell" |
| The drill's audit | A link's marker that leaves its outbox within 4.5 s; a longer wait for a machine that is alive | Right. Promise 3 gives no time, and an abandoned drain still counts against the run. |
| The witness, `was_full` | An error to repeat for a payee's full disk | Right, and a refund for it now fails |
| The witness, `was_waiting_in_a_copy` | A vat's call in doubt across a move or a restore | Right. The reference's sentence came in the same commit as this excuse, but the kernel of 3ff6ef27 already answered so (`in_view_of_a_restore`). The call must still not have run. |
| The comparison | `declined` for a voided ID; `refunded_before` after another escrow's refund | Right |
| The same | A committed repeat that 0.7 had lost, or dated later | Right, since that escrow had said "committed". It asks for no restore, and takes any earlier time. |
| The simulator's `SHEDDING` | Two seeds that had to pass might shed a call | **Wrong.** They failed after a change, and were listed without a trace. The fix of W13 has removed the list. |
| `three_disks_that_suddenly_stall_cause_no_election` | Anything, since it was ignored | **Wrong.** The fault was the kernel's (W62), and no want of cores as guessed above. It runs again, with that fixed. |

The judges that had been loosened between 0.7.0 and 3ff6ef27:

| Excuse | Now |
|---|---|
| The drill's rolled-back bank (N1) | Stricter: a single copy, a payment that it can have lost, and every witness hidden. A fault still counts if it covers only a part of the first second. |
| The oracle's `PeerRetired` | Right. The giver must have parted with both the home and the holder, as the errors' table says. |
| The witness's 429 in doubt | Right. The port has not read the key, and the call must not have run. |
| The witness's lines with no balance | Strict again: only within a recovery |
| The witness's unmeasured outage in an upgrade | Right, and only where the upgrade kills every copy |
| The load's two outcomes for a key; its exemption of the libraries | The later answer must name a restore that spans the first, also through a library. The first row above was a new hole in this. |
| The load's count of runs | Exact again with no restore. With one, each step must have been told or left in doubt. |
| The load's range for `balance_at`, and a recovering root's balance | Right. The range is a point unless a line's time was lost, and a root "shows what it has so far". |
| The comparison's spans and missing refund | Right as documented: the refund must be listed by the escrow that gave it. Any `between` passes, whatever its bounds. |
