# Several hubs make one scheme

## The problem

A hub is one vat beside one escrow, so it has about one core, and in 0.7 that was a whole scheme's ceiling. A second hub added nothing: a bank answered only the hub that it had joined, so banks
at different hubs could not look each other up or send requests. Each hub numbered its own windows, and an operator had to add them. Setting up took four calls and a secret reference for each bank and hub.

## Which hub carries a payment

| Option | For | Against |
|---|---|---|
| A hash of the ID picks the hub | Even load, and a repeat finds its first hub | Each of a bank's batches is cut into as many as there are hubs. A dead hub stops a share of every bank's payments, and a queue's order spans hubs. |
| Each bank has a home, and hubs pass payments to each other | Each ledger has one escrow | Two escrows for each payment, so two hubs do no more than one. It needs a commit between escrows. |
| The payer's hub carries it all, and every escrow connects every ledger | One escrow for each payment, and no new protocol: ledgers already keep each ID against any escrow | Connections grow as banks times hubs. A busy bank cannot use two hubs. |

The third. The others were reasoned about, and not built.

**One mandate.** With a mandate for each hub, a bank's debits pile up under its own hub's, and its credits under the others'. Each limit would then be met by gross traffic, though the bank's net is zero.
So a ledger shares one mandate with the hubs' escrows, by their addresses, and each fetches it. No secret passes, and a bank's operator has every hub connect it in one step.

## Windows

| Option | Against |
|---|---|
| The command closes each hub's window and adds them | A bank would not see its whole position, and every client would repeat the logic. |
| One hub, or the directory, leads and records which parts make each window | It could close without a dead hub. But the leader is then what cannot be lost, and a window would lack payments that were made long before its close. |
| Any hub asks them all, and stores nothing | It needs every hub. Payments do not. |

The third. Each part was already repeatable through any restore, so their sum is too. What took the thought was a hub that comes later. Its first window must be the scheme's open one,
or a closed window would gain payments. It takes an offset, once every other hub has listed it in a note that the directory has. A hub checks its list after its own part has closed, so any sum that
lacks the new hub was of a window within that offset.

Two hubs that have each closed windows cannot be joined. Every numbering that was tried on paper either changed a closed window's sum or counted a settled one again, so `link` refuses it.
Since a list cannot then shrink, `link` first asks each new hub to answer, or a mistyped address would stop windows for good. The price is that the first of several new hubs must be applied twice.

## Moves

A move is a note at the bank. The new hub first says that it can pay for the bank, since a hub that has not admitted it would refuse its whole queue for good. The old hub is not asked, and not fenced:
whatever both get is paid once. What the old hub has on hold stays so until it is back, as with any escrow.

At first a call that waited for the old hub went on waiting, for up to 70 s, and an account's queue waited behind it. Now a call that has waited for a second also waits for a move, and ends with it.
A call that is answered sooner does nothing new, so a move from a healthy hub fails none. In the test kit, a queue behind a silent hub is paid within 3 s of the move.

A wrong guess: `join` first took the list of hubs as a second argument. The typed call then sent `null` to banks of 0.7, which refused it, and 25 tests of upgrades failed. It is a method of its own.

## Setting up

A hub's `apply` admits banks by their addresses, and waits for none. Each bank's has the hubs connect it. So a bank that is down holds up no one, and a new bank needs no second run at the hubs.
On one busy machine, four hubs took 2.8 s, and then 49 banks 1.6 s, eight at a time.

## What more hubs carry

The target is 1.8 times one hub's rate with two, and 3.3 times with four. **It has not been shown.** Every run below shared 32 cores with other work, at a load of 28 to 63, and that work also ran on the hubs' cores.
Each is 3 s of `bench pay --hubs H --hub-cores 1 --banks B`, with stores in memory, in thousands of payments a second. They ran alternately.

| Path | Banks | Open calls for each hub | One hub | Two | Four | Ratios of the medians |
|---|---|---|---|---|---|---|
| A message for each payment | 8 | 1,500 | 4.7 | 10.7 | 17.2 | 2.3, 3.6, of one run |
| Lots | 12 | 4,000 | 11.0, 13.8, 8.6, 10.3, 4.2 | 17.8, 20.4, 6.0, 25.1, 8.0 | 55.4, 45.5, 14.9, 20.8, 49.4 | 1.7, 4.4 |
| Lots | 4 | 4,000 | 11.9, 12.5, 10.0, 19.0 | 33.1, 19.5, 28.2, 25.1 | 84.1, 59.6, 42.3, 27.9 | 2.2, 4.2 |
| Lots, on a shared disk | 12 | 4,000 | 15.2 | 14.3 | 18.8 | 0.9, 1.2, of one run, with two or four hubs at 0.6 of a core |

Hubs say nothing to each other for a payment, and the first row scales as that suggests. The ratios of the next two mean little, since a hub's cost follows the size of the lots that it is sent:
it made 4,000 to 24,000 payments for each second of its core, as cranks for each payment fell from 7.5 to 0.5. A ratio above the number of hubs only shows that one hub ran on smaller lots.

Nothing makes lots grow when the hub is what is full. A lot is the calls that wait together at a bank's door, and a bank with room has few. So twelve idle banks can hold a full hub at the old path's rate.
A wait of 300 ms could spare a bank 20 ms to gather in, but its gap stops at 4 ms, and applies only if input comes during its syncs. Neither a wider gap, nor holding orders back while a bank has
many lots out, has been tried. `--spare-wait-ms 30` gained nothing, in one run: 8.4 and 15.5 with twelve banks.
