# Settlements that were joined were taken at a full outbox
- **Found by:** `a_full_outbox_is_critical_refuses_new_work_and_drains_whole`.
- **Cause:** Their reserves leave later, so the escrow asks the kernel first. That question covered only a link that is late.
- **Fix:** It covers a full one too, and deals. So a settlement is no longer taken merely because its link took another within 60 ms.
  The test of gathered settlements that find no room relied on that, and now sends some that need more messages than there is room for.
