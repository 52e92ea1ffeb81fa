# What a restore knows of revocations

A restore took back every revocation and pin that `urls.revoked` lacked, and said only that it might. Four tests showed it: the file was lost, was written by 0.6,
was at a copy that was away, or had missed a line when the process died. The manual also told operators to save a copy of the file, and a stale copy passed for the file.

## Options

| Option | Why not, or why |
|---|---|
| Always suspend after a restore | Sound and ten lines. But the usual loss is of the store alone, where the answer is known, and an operator who is always asked soon stops reading. |
| Trust a list that was closed by a clean stop | A lost store is nearly never a clean stop. |
| Trust a list that names the backup's boot | It was the first plan. A saved copy names that boot too, and so does a follower's list that missed the last line. |
| Sync each line on the kernel's thread | It would stall every vat for each pin. |
| Hold the gate until the leader's file has the line, and trust only that very file | Chosen. The sync runs beside the record's, so only a batch that revokes or pins can wait for it. |

A file is known by its inode and its time of birth, as a store is. Each boot writes that to the list before it confirms anything. A restored store asks which boots it has
not accounted for, and whether it has read each one's own file. If not it suspends, and writes down those boots, so that a later backup is not doubted for them and an earlier one still is.

A full disk must not stop revocations, since they are one way to make room. So an empty marker stands for the lines, and the list then counts as not whole.

## What is suspended

Marking each URL would take a pass over all of them at the boot. One row refuses all clients instead, and operators are served, since they need to revoke, pin and recover.
Leases are renewed meanwhile, since a URL may have been pinned. `url keep` does not pin by default: that would keep every forgotten URL for ever.

## What is left

A disk that goes back in time takes the file back under the same inode. Nothing on that disk can tell. Other copies' lists still supply the lines.
A kernel that ran from another directory, with no `move`, leaves no trace in this one either.
