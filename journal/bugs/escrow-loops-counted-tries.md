# The escrow's loops counted tries, and each try read a whole batch
- **Found by:** cases money/02, money/03, limits/01, limits/05 and limits/07, and their leads.
- **How it showed:** After a small bank's cut, no window could be closed and nothing pruned, for good. A search for a witness trapped with money on hold, and a restored escrow trapped on a report of wide settlements.
- **Cause:** A slice was weighed by its tries' own bytes. Tries that end late lie one in each batch, whose rows have up to 100 KiB, and some loops read those again for each try. A report's page was not weighed at all.
- **Fix:** A crank reads each row of a batch once, and its terms only if it needs them. Every page, prune, flush, drain, report and book ends when its crank is spent. A flight that is too much for one crank gives the rest to another. Loops that wrote a batch once for each try now write it once.
- **Tests:** `no_mix_of_scattered_work_traps` and `a_report_of_wide_settlements_is_taken_in_slices`, in `escrow_sizes.rs`, under small limits.
- **Cost:** Pages may be short. A call to the host for each try of a slice.
