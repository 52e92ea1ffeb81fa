# The drill's audit took a new link for an outbox that had stayed filled
- **Found by:** [a run on thirty machines](../national-on-many-machines.md), and later one of `all-restart.toml`.
- **How it showed:** Invariant 5 broke with one entry in each of two or three outboxes, long after a restart or a change of leaders. The drain and the audit had both ended in time.
- **Cause:** The judge, and not the kernel. It lists tables only after it has seen each kernel's outboxes empty three times, so those entries were new, and had not stayed.
  A kernel at rest makes an entry when a link is made again: the marker that begins a comparison of tables. It is in the outbox until its acknowledgement, about 0.1 s later.
  Links were being made late in both runs: by moves of the lead in one, and in the other by [the proxy](proxy-ran-out-of-files.md).
- **Shown by:** resetting the directory's connections during the audit of 30 members with no fault. That gave the same report, and the entry was of the kind `reconcile`.
  The first two runs did not record their entries' kinds, so for them this is an inference.
- **Fix:** A marker counts only if it is still there 4.5 s later. Any other entry counts at once, as before.
- **Test:** `a_links_marker_counts_only_if_it_stays_and_any_other_entry_at_once` in lab/drill/src/drive/audit.rs.
- **Cost:** An audit that meets a marker takes 4.5 s longer. The kernel is unchanged.
