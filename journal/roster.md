# One roster for three copies

## The problem

`member set --withdraw-key` rewrote one copy's file. After a failover the new leader read its own, and the stolen key
settled again. A cure has to cover a copy that was down, a change made at a follower, and an old file put back by a
restore or a configuration tool.

## Options

These were weighed on paper. Only the last was built.

| Option | Why not |
|---|---|
| The whole roster as a row, changed only at the leader | The manual runs `apply`, `key prepare` and `copies set` at each copy, and followers need the roster themselves to check each other's keys. |
| The same, with followers forwarding edits | It needs exactly-once forwarding, and a pending list on each disk. A late "add" could follow the withdrawal. |
| A revision number in the file, and the leader rewrites each copy's file | Kernels of one owner may share a file, and it may be under a configuration tool. |
| Gossip alone | A copy that was cut off could be elected before it had heard. |
| Only the changes, as a map that merges in any order, gossiped **and** logged | Chosen. |

Merging removed the forwarding: any copy records a change, tells the others, and the leader logs whatever it has that
the row lacks. The log is what makes a change hold, so the command waits for that record. A kernel whose roster never
changes stores and sends nothing, and an upgrade has nothing to seed.

## An edit, or an old file?

Both are just a file that differs. Tombstones settle it for keys: no file brings back a withdrawn one. But an old file
also lacks the key that replaced it, and taking that for an edit would lock the member out at all three copies. So each
directory remembers a digest of every text that it has seen, and a known one changes nothing. That in turn mistook a
command that undid an earlier one for an old file, so each saved file now begins with a comment that is unique.

## What went wrong

`copies set` finds a staying copy's address by its place in the member's list. Once that list was shared, the second
copy to run the command read the new order with its old numbers, and refused with "each copy needs its own address". An
existing test caught it.

Addresses were first shared outright. The drill on three machines reaches peers through a proxy on each, at new ports
after a restart. So a machine that came back from a power cut gave its loopback ports to the other two, and the next
leader could dial no one. Any site with per-machine addresses would have met the same. A change of address now names
what it replaces, and a file with something else is left alone.
