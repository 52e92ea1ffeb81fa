# What a kernel cannot prove

Three answers rested on something that the kernel did not know. Each was first made to fail as a scenario.

## "Did not run", after a disk was rolled back

A stream records the last entry that was handed to a connection, and a later one did not run. But a disk can be imaged
with a call in its outbox, send the call, and be rolled back. Only the receiver could tell it so. If that is wiped
first, the sender reports *did not run* of a call that ran, and an escrow refunds it. The oracle had an excuse for this.

Nothing on the disk can help, since the image is exactly what an honest restart would find. But a rollback always
brings a boot. So whatever was waiting at a boot may have left. The kind had four members:

| The call was | Fix |
|---|---|
| in the outbox | A boot counts the whole outbox as having left |
| queued behind a promise, which the lost history resolved | A call from before the boot is in doubt if it ends at a lost peer |
| sent by a third kernel, passed on by the lost history, and sent again | The relay cannot know that it is a repeat. The caller can, so it doubts a loss if an earlier connection carried the call |
| a client's, and retried | Likewise, in both clients. With the oracle's excuse gone, 1 seed in 4,000 found this one |

The cost is some needless doubt: it takes a restart, and then the loss of the peer before the call is delivered. Three
copies pay it at a change of leader, though their log cannot go back; we did not add a mode for that.

Other rejections still speak only for the history that the kernel has. Doubting them all would mean that no call which
survives a restart gets its true result, and the contract promises that it does.

A virtual machine that is rolled back with its memory has no boot, and nothing inside it can tell.

## "A later incarnation of you exists"

An ended incarnation must stop answering clients, and only a peer can tell it that it has ended. A kernel with one peer
took that peer's word, so one lie stopped it until a restart. Ignoring the word would leave a real ended incarnation
answering from old state. It needed proof, and two incarnations share only their key file.

| Where the proof could go | Verdict |
|---|---|
| A new field in the hello | The first release would not store it or hand it back |
| Half of a mark's own proof | A copy of the first release that took the lead would find every mark forged |
| Derive the store's secret from the key | Whoever once stole a key could forge names for ever, even after it was replaced |
| Part of the branch number, which every mark carries | Built. No format changes, and any peer hands it back |

The number has 64 bits. 24 are the proof, since a peer gets one try a boot, and 40 keep branches apart. A successor that
runs with another key, or the first release, gives no proof. Two peers that agree are still believed for that case.
One proof now stops an ended incarnation that has many peers, where it used to need two of them.

## A promise by two chains

A relay gives the same alias to mentions that it holds to be one promise. Past one relay that alias was the origin's
name, which every holder knows. So a holder could pass its own promise off as the real one, and an honest relay would
merge it with a copy that came by an honest chain.

Merging is needed only for promises that travel by themselves, inside the value of another passed promise. A program
pays for every other mention with a call. Those now keep exact aliases over any distance, and only nested relays count
towards merging.

The rest cannot be closed while promises are relayed. Let `p1 = [a1, b1]`, where `a1` and `b1` are decided by different
kernels and both resolve to `[p2]`, and so on down to a pending `pk`. The holder of `p1` gets `pk` by 2^(k-1) chains. For
any two of them some kernel is on one alone, and may have lied. So if no liar may affect a chain that it is not on,
no two can be merged, and an honest network of 3k kernels pays for 2^(k-1) promises. The simulator has seen that cost:
before aliases, fifteen promises on five kernels grew to 128 GB.

| Way out | Why not |
|---|---|
| Merge only past a budget | The liar spends the budget first |
| Reject past a budget | Only a decider may settle a promise, and honest programs would lose theirs |
| Merge chains that have the same set of kernels | Sound, but no two of those above do. It also needs the path on the wire |
| Ask the origin, as a handoff does | Sound, but a promise would need a link that it was never sent over, and its origin forgets it once it has settled |

The sound rules were [built and measured](bugs/liar-decides-a-nested-promise.md) later.
