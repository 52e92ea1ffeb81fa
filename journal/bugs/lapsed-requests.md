# A request that was forgotten in part

Dated requests lapse, so that a bank's disk stops growing. A reader of that change found two wrong answers on real processes. No money moved wrongly.

| Wrong answer | Cause | Rule |
|---|---|---|
| `payment` gave null for a paid request, as if its ID were unused | Only a new request was checked against the floor of lapsed dates | A look-up that finds nothing checks it too, and says `too_old` |
| A vat that was deployed anew showed a paid request as expired | 0.7 had opened it, and filed no note. The later notes were filed and dropped, so the first stayed alone. | A request lapses only if its first note was filed |

The kind is a thing that is forgotten by one reader and not by another. The tests of pruning had checked that nothing is paid twice, and not what a look-up says afterwards.

**Cost.** A request that 0.7 opened is kept for good.
