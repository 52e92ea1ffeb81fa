# The lab's proxy took all of the drill's files, and then left connections waiting
- **Found by:** runs of 600 members that restart together.
- **How it showed:** Drills exited for lack of files. Links came back tens of seconds late, and abandoned dials were still being forwarded 30 s after a restart.
- **Cause:** The proxy accepted connections until the process had no file left. A listener tells of its connections only once, so after a failed `accept` they waited for the next dial.
  A connection that was accepted could also be reset for lack of its second socket.
- **Fix:** It makes that socket first, leaves an eighth of the files to others, and keeps a listener's turn until it has no connection waiting.
- **Test:** `connections_wait_while_files_are_short_and_none_is_lost` in lab/proxy/tests/files.rs.
- **Cost:** The proxy carries an eighth fewer connections. The kernel is unchanged.
