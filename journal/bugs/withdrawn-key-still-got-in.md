# A key that was listed as withdrawn still got in
- **Found by:** the independent test of deployments (cases deployments/02 and 03).
- **How it showed:** With the roster on a read-only mount, `member remove` failed, `member list` lacked the peer, and the peer went on calling until
  the next start. A command replaced a roster that was a symbolic link, so later edits of the shared file never reached that kernel.
- **Cause:** A change was three writes and a reload, and could stop after any of them. `member list` read the files and not the kernel.
  Reading the code for the same kind found four more: a bad `key.pem` made the reload drop the roster too; a kernel read the file that
  `kernel.toml` had named at its start; on a full disk an edit was compared with the last saved text, so it could not undo an unsaved one;
  and commands at two kernels that share a file overwrote each other.
- **Fix:** The rename of the roster's file is the one step that makes a change. The history is first told what it becomes if the file has that text.
  Before it writes, a command takes a lock and asks the kernel to reload when that is free, so its death changes nothing. `member list` asks the
  kernel. Every replaced file is written through its links, and one that people share is refused if it is a mount point or has a second hard link.
- **Not chosen:** Writing such a file in place can leave half a roster, which may parse. Keeping the change in the history alone would succeed
  while the file, and every kernel that shares it, still lists the key. Polling the files leaves a window, and wakes an idle kernel.
- **Test:** crates/cli/tests/commands/roster_files.rs, which kills the command, or fills its disk, at each of its syncs, with one copy and three.
- **Cost:** Two admin commands, and a second reload for each change. `copies set` and `apply` make both files ready and then rename the roster and
  `kernel.toml` in turn. Killed between the two, they leave what a copy has anyway when another has made the change, and a repeat finishes it.
