# Judges that changed with the fixes after 3ff6ef27

Three answers changed on purpose, so the judges that knew the old ones failed. An independent reader checked each change.

| Judge | Change | The reader's verdict |
|---|---|---|
| The witness, on a full disk | Any leg's full disk may give an error to repeat. A refund for it is no longer excused. | Stricter |
| The comparison with 0.7 | A repeat of another escrow's refund may say `refunded_before` | Too wide at first: it also excused the first refund's own row. It now needs another escrow to have given that refund. |
| The same | An escrow may list a repeat that 0.7 had lost, or list it earlier | Too wide at first: any escrow's `committed` would do. It now needs the same escrow's. It still does not check that there was a restore. |

`three_disks_that_suddenly_stall_cause_no_election` failed once at a load of 110 on 32 cores, and has failed about one run in twenty under load before. The likely cause is a leader that was kept from a core, which is rightly replaced; that was not measured. Its kernels now run at a higher priority. Its limits, timing and assertions are the same, but the reader notes that this changes a fault test's conditions.

Two cases need a changed step. In money/05 the forged commit is now refused, so it is asked for with `ask`. In core/01 the old program is now refused, so the wait for three sound copies must be allowed to end. Expecting two at once was too weak: that passes on 3ff6ef27.
