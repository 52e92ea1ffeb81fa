# A file's item committed after its timeout
- **Found by:** the independent test of fixes (fixes/01).
- **How it showed:** After a reboot of its escrow's machine, an item with 5 s was paid after 16 s.
- **Cause:** A try that may be late is dropped, so that its client can decide. A file repeated it unasked.
- **Fix:** Such an item is refunded as `timed_out`. One that a ledger refuses for a cause that may pass is still tried again, with a new timeout.
- **Cost:** Every reboot refunded items that had time left, so [another rule](file-item-timed-out-early.md) has replaced this one.
- **Test:** `a_files_item_is_refunded_after_a_long_outage_that_its_kernel_could_not_measure`, which failed without the fix.
