# Commands from another machine

**The problem.** In a trial with twelve members, every command needed a shell on the machine of the copy that led, as the directory's owner.
So nothing could say who had acted, and no one could be given less than everything. At a follower, `vat list` said "run this there".

## Where a command runs

About half of the commands only send requests to the admin socket. The rest edit the kernel's files, under locks, and have it reload.

| Option | Outcome |
|---|---|
| Send every request over TLS, and add a request for each edit | Each of about 25 commands gets a second implementation, since all must still work on a stopped kernel. A new command would not work remotely until someone remembered. |
| Run every command line at the kernel | One mechanism, but `call` would make the kernel fetch any URL, `--args-file` would read its disk, and the dashboard needs requests anyway. |
| Make the file functions remote | Locks, renames and syncs over a network, in the code that withdraws stolen keys |
| **Requests for most; the kernel runs its own program for those that open its directory** | Chosen. Opening the directory under `--remote` returns an error that sends the whole line, so no list of such commands is kept. |

The operator's end sends the files that arguments name, before the command starts. Letting the kernel ask for files was simpler for `apply`, but a network's
operator connects to every member's kernel, and any of those could then read its disk.

## Who the operators are

In the store, the list would have come with replication. But it is needed most when no copy leads, and a restore would bring back a withdrawn operator.
So it is a file that copies merge, and a withdrawal wins.

The first design only pushed changes. A copy that was down or cut off would then obey a withdrawn admin, who could add a new key there, which the merge
would spread. Now a copy merges with one other before each request that changes something. A withdrawal is done at all copies but one, so the two sets meet.
It costs a handshake between copies for each such request. Reads skip it, so that a copy that is cut off can be looked at.

## Calls

`vatkeep call ledger …` used to fetch the root's URL and call the client port. From afar that would leave the operator a secret that outlasts their withdrawal,
and the kernel could not name the caller. Calls now go over the admin connection, and name the root by a stand-in that only an operator's request resolves.
That also ended the need for `--ca`, and for the public address to be reachable from the kernel's own machine.

A follower passes a connection on only when asked to. Tools find the leader by a refusal, and passing everything on would have misled them.
`apply` at three copies at once could then have made a reference twice, so it holds a turn at the leader.
