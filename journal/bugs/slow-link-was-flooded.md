# A copy behind a slow link never caught up
- **Found by:** the independent test of the copies (cases copies/02 and copies/14; row 3.7).
- **How it showed:** The link was full of repeats, and nearly all that it carried was thrown away.
- **Cause:** Silence was taken for loss. A checkpoint's window was sent again every 0.5 s, and Raft sent another record,
  of any size, at each answer to a heartbeat.
- **Fix:** A short message asks what has arrived, and only what was lost is repeated. Entries in flight are bounded in
  bytes.
- **Test:** `a_copy_behind_a_slow_link_is_sent_long_records_about_once_from_the_log_or_a_checkpoint` in
  crates/copies/tests/copies/rejoining.rs.
- **Cost:** Two new kinds of message. A 0.4.0 copy does not answer them, so a transfer to it that loses a piece starts
  again after 2 minutes.
