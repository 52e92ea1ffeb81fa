# The log says which format is in force

## The problem

Each process asked the other copies which program they ran, and raised its own store's format once all had answered within 1 s. Nothing was shared, so [copies disagreed](bugs/copies-disagreed-on-their-format.md):
a far or refilled copy never raised its format, and a machine that was put back to 0.7 was filled and elected.
Also, 3ff6ef27 already has format 4, and lacks a host function that this release's vats import.

## Options

| Option | Why not |
|---|---|
| Keep asking, with more patience, and ask again | A copy beside a dead one could still never learn, and nothing would keep an earlier program out |
| A row of the kernel's | The copies do not read rows, and it is they that must refuse a vote |
| A new kind of entry | Earlier programs cannot store one, and 3ff6ef27 must be able to follow an entry that says 4 |
| Refuse only once the entry is known to be committed | A follower learns that late. Meanwhile it could elect an earlier program, after the leader had confirmed rows in the new format. |
| Let a store's format fall again if the entry is dropped | Two numbers to keep in step, for a race of milliseconds |
| **A last field in the entry that lists the members** | Chosen. Earlier programs ignore it, and every checkpoint already carries that entry. |

These were weighed by argument, and only the last was built.

## How

- A copy raises its store's format before it stores the entry, and from then on ignores any program that reads less. So whatever was committed after that entry is held by a majority that gives such a program no vote.
- A leader whose store has a later format than its log says so before its kernel starts. That covers the stores that 3ff6ef27 raised by itself, and an entry that was dropped.
- Every message ends with its sender's format. 0.7 and 3ff6ef27 state none, and are told apart by the field before it, which only the second sends.
- Format 5 has the bytes of 4. It keeps 3ff6ef27 out, and the kernel installs no module that imports a function from a later format than its store's.

## What it costs

- One byte in each message between copies, one entry for each upgrade, and one save of `state` at each copy.
- While a copy is dead in the middle of an upgrade, the new vats are refused until it returns or is dropped from the list.
- If the last copy is put back just as the entry is proposed, the upgrade can no longer be given up, though that copy never saw it end.
