# The journal

Each page records one decision: the problem, the options with their numbers, and what failed. A page speaks of its own time, so a later one may have replaced its design. The [docs](../docs/README.md) describe the present.

[`bugs`](bugs) has a page for each kind of bug that was found, with its cause, its fix and its test. [`alternatives`](alternatives/README.md) has the code of the designs that were not chosen.

## Payments

- [ordinary-payments](ordinary-payments.md): Aliases, returns, requests and payrolls are vats beside the ledger, and never decide whether money has moved.
- [pay-in-batches](pay-in-batches.md): Orders that come together share rows at the bank, and go through the hub as lists.
- [full-hubs](full-hubs.md): Banks and hubs space their lists while answers are slow, and a bank refuses what cannot be paid soon.
- [the-busiest-bank](the-busiest-bank.md): The thread that fills first is a bank's, and rounds beside its ledger cost it more than they gave.
- [shelves](shelves.md): A bank's lines and a hub's payments are kept in pages, under an index of their own.
- [payrolls-and-queues-in-lists](payrolls-and-queues-in-lists.md): A payroll's rows and an account's queue leave many at a time.
- [several-hubs](several-hubs.md): A bank sends through one hub and is paid through any, and a window is the sum of theirs.
- [own-cores](own-cores.md): A bank keeps its accounts outside, and the hub only relays offers between cores.
- [iso-20022](iso-20022.md): A worker that keeps nothing translates ISO 20022 for a core.
- [keys-of-payments-between-cores](keys-of-payments-between-cores.md): An offer's key has no bank in it, and entries and returns keep theirs.
- [one-state-for-an-id](one-state-for-an-id.md): One function weighs a bank's five records of an ID.
- [seats](seats.md): A hub checks once that a bank is beside its ledger, and refuses a change of name.
- [deadlines-are-barred-by-name](deadlines-are-barred-by-name.md): A payment is called off by its ID, so a fast clock shuts no ledger.
- [loading-files](loading-files.md): Accounts and aliases load from a file, and customers' names stay out of the record of actions.
- [banks-of-split-ledgers](banks-of-split-ledgers.md): How windows and requests find an account that was split off to another ledger.
- [paying-by-name](paying-by-name.md): Members with no hub pay each other without passing secret files.
- [caps-stay-off](caps-stay-off.md): Caps on a member's net debit are built, and kept as a patch.

## Settlement and its recovery

- [money](money.md): The escrow keeps the mandates, and a client holds only a teller.
- [connections](connections.md): An escrow settles only with ledgers that it has connected.
- [payer-owns-the-id](payer-owns-the-id.md): The paying account's ledger keeps a settlement's ID, so any escrow can take a repeat.
- [protocols](protocols.md): A settlement can be answered at its decision, after three syncs in place of five.
- [settlement-redesign](settlement-redesign.md): The stages in which settlement was rebuilt after 0.5.
- [batched-tries](batched-tries.md): A try is a row, and one message carries many.
- [settlement-core](settlement-core.md): The rules of a try are one pure crate, which the vats and the model both run.
- [batch-rows-at-the-escrow](batch-rows-at-the-escrow.md): The tries of one crank share the escrow's rows.
- [ledger-batches](ledger-batches.md): The tries and lines of one message share the ledger's rows.
- [claims](claims.md): IDs are claimed and forgotten by calls for many map entries.
- [a-trap-is-no-verdict](a-trap-is-no-verdict.md): The tries of a failed message go again alone, under new numbers.
- [bulk-settlement](bulk-settlement.md): Recoveries, files and backlogs are paced to leave room for other payments.
- [recovery](recovery.md): Escrows and ledgers recover by themselves, from each other and a directory.
- [recovered-lines](recovered-lines.md): A restored ledger gives exact facts, or says that it does not know.
- [refunds-leave-no-line](refunds-leave-no-line.md): Why a restore changed what was said of a refund, and the cures that were weighed.
- [pruning-the-log](pruning-the-log.md): Spent acts are struck from a party's log, and unused modules deleted.
- [pinned-urls-are-given-again](pinned-urls-are-given-again.md): A pinned URL comes back after a restore, from a record outside the store.
- [which-lists-a-restore-needs](which-lists-a-restore-needs.md): Only a list that could have a URL's revocation counts against it.
- [sketches](sketches.md): So does one that a vat of 0.7 gave, once that vat is upgraded.

## Vats

- [slices-by-cost](slices-by-cost.md): A loop asks the kernel how much of its crank is left.
- [vat-model](vat-model.md): Where a vat's state lives, how a method waits, and how values are written.
- [sandbox](sandbox.md): Memory is reset after every crank, by a write barrier.
- [typescript](typescript.md): TypeScript vats run on QuickJS, inside the same sandbox.
- [upgrades](upgrades.md): An upgrade is checked against a saved schema, in both directions.
- [same-values](same-values.md): A value is read back and compared, so that a replay sees what the first run saw.
- [vouching](vouching.md): What the SDK cannot check does not compile.
- [named-grants](named-grants.md): Vats call each other by name, which outlasts a restore.
- [group-end](group-end.md): A vat can ask to run at the end of a commit group, and so share messages.
- [batch-methods](batch-methods.md): The kernel joins waiting calls of one method into one crank.
- [clocks](clocks.md): Spans follow a third clock: uptime, plus the downtime that can be measured.
- [module-size](module-size.md): Trait objects on rare paths keep modules small and quick to build.

## The kernel and its peers

- [prior-art](prior-art.md): What was taken from other capability systems, and what was not.
- [kernel-tables](kernel-tables.md): State is typed rows in memory, encoded once for each commit group.
- [owners](owners.md): The kernel's state is divided among owners, which post each other mail.
- [cycles](cycles.md): Cycles of garbage and of promises are found by tracing across kernels.
- [barrier](barrier.md): How a trace learns that its graph has changed.
- [links](links.md): Windows, heartbeats and dialling.
- [congestion](congestion.md): A connection uses Reno until it loses a packet, and then BBR.
- [negotiation](negotiation.md): Peers agree on the protocol's version by ALPN.
- [dial-storms](dial-storms.md): Dials are paced after a failover with 1,000 peers.
- [starting-together](starting-together.md): A pair greets once, and a muster has only a few dials open.
- [backlog](backlog.md): Six million calls wait behind a cut as ordinary rows.
- [storm](storm.md): A hub compares 12 million references with 300 returning peers.
- [unproven-claims](unproven-claims.md): Three answers that rested on what a kernel could not know.
- [which-store-serves](which-store-serves.md): The rules by which a rolled-back or copied store is stopped.

## Load and overload

- [scheduling](scheduling.md): The first scheduler, which estimated its costs.
- [measured-time](measured-time.md): The thread is shared by measured time, in lanes.
- [admission](admission.md): Who may refuse a call, and who waits.
- [door](door.md): Why bystanders waited among clients' new calls.
- [overload](overload.md): Calls expire, so that an overload ends with the cut that caused it.
- [hub-recovery](hub-recovery.md): What keeps other clients served while a hub catches up.
- [floods](floods.md): What timers and drops send is paced by how fast the peer runs it.
- [finishing-first](finishing-first.md): Begun work goes before new work, also when calls come in batches.
- [refusing-at-the-port](refusing-at-the-port.md): An overloaded kernel has its gateway refuse the excess unread.
- [shedding-at-the-client](shedding-at-the-client.md): The libraries hold and shed what a kernel is not reading.
- [load-control](load-control.md): Overload is judged in one place, and what each older mechanism still gains.
- [long-cranks](long-cranks.md): A long crank is run again on another thread.
- [cold-reads](cold-reads.md): A step's rows are fetched before it runs, and a machine's failure is never a vat's verdict.

## Storage

- [storage](storage.md): A log and a checksummed tree of our own, against redb and fjall.
- [aged](aged.md): Sorted runs over the tree, for a store ten times its memory.
- [absent-keys](absent-keys.md): What it costs to prove a random key absent.
- [keys](keys.md): Outcomes are stored in order, with only a small row under each idempotency key.
- [map-scans](map-scans.md): New rows wait in bins, and are sorted only when a map is scanned.
- [commit](commit.md): When to seal a record, when to sync, and on which thread.
- [one-sync](one-sync.md): A second copy of each group in the log's own file, which was to save a single copy's second sync.
- [overlap](overlap.md): Rounds of replication overlap, and syncs do not.
- [spacing](spacing.md): A crowded kernel keeps its commit groups apart.
- [spare-wait](spare-wait.md): A busy kernel spends some wait on fuller groups.
- [stalls](stalls.md): What a checkpoint waits for.
- [full-disk](full-disk.md): On a full disk a crank runs, and is declined if it only adds.
- [memory](memory.md): Huge pages, the allocator, and giving memory back.
- [archive](archive.md): Continuous backup, which payments do not wait for.
- [restored-urls](restored-urls.md): A restore trusts only a whole list of revocations, and otherwise suspends URLs.
- [leaving-0.6](leaving-0.6.md): How the program, modules and URLs of 0.6 are left behind.

## Copies

- [format-in-the-log](format-in-the-log.md): The log says which format is in force, and a program that cannot read it takes no part.
- [copies](copies.md): Three copies share one log through the `raft` crate.
- [failover](failover.md): A busy leader sends a pulse, so that its loss is noticed in 75 ms.
- [patience](patience.md): How long followers wait for a silent leader.
- [sick-leaders](sick-leaders.md): A leader that answers but cannot serve hands over.
- [staying-put](staying-put.md): The copies share one patience for leaders that stall in turn.
- [half-failures](half-failures.md): Followers relay for a leader that is cut off from peers or clients.
- [pairs](pairs.md): Two copies are supported, and three stay the default.
- [shown-to-be-quicker](shown-to-be-quicker.md): The lead moves only to a copy that has lately done the same work sooner.
- [four-copies](four-copies.md): Four copies survive a dead machine beside one that goes back in time.
- [voting-out](voting-out.md): A copy that is silent for a minute is voted out.
- [roster](roster.md): Changes to the roster merge in any order, and are both gossiped and logged.
- [refills](refills.md): A refill goes on after a restart or an election, and is compressed.
- [idle-copies](idle-copies.md): What an idle copy wakes for.
- [after-the-wide-run](after-the-wide-run.md): Outboxes that were not empty, leads that moved, and goodput in an overload.
- [second-sync](second-sync.md): Why `main.toml` waits longer than 0.7.0 did.
- [cheap-syncs](cheap-syncs.md): The floor of a settlement's durable steps, a single copy's two writes at once, and near peers that were taken for far ones.
- [light-members](light-members.md): What copies say to each other at a small member.
- [calm-copies](calm-copies.md): One follower is kept in reserve, and sound copies say little else.

## Clients and operators

- [clients](clients.md): HTTP and a stream, with JSON turned straight into CBOR.
- [client-libraries](client-libraries.md): The TypeScript and Java libraries use the stream.
- [client-packets](client-packets.md): The Rust client writes requests that are ready together in one packet.
- [paying-through-libraries](paying-through-libraries.md): What `pay` costs in each library.
- [network-file](network-file.md): One file with no secrets, which each member applies alone.
- [charter](charter.md): Governors sign changes of membership, which merge in any order.
- [remote-operators](remote-operators.md): Named operators give commands from other machines.
- [audit](audit.md): Every call on a root is recorded, unless its module lists it as routine.
- [manual](manual.md): One network runs through the manual, and a test types it.

## Where the time goes

- [speed](speed.md): How the first figures came about, and why some are misses.
- [waits](waits.md): The slowest 1% of `main.toml`.
- [threads](threads.md): Which thread syncs, and which has the sockets.
- [one-thread-a-copy](one-thread-a-copy.md): A light leader's kernel sends, syncs and reads for itself, and two copies share one connection.
- [hub-thread](hub-thread.md): A hub's sockets and TLS leave its thread.
- [cores](cores.md): Cranks of different vats run side by side, and one thread commits them.
- [crew-size](crew-size.md): How many threads help with that.
- [rounds-stay](rounds-stay.md): Those threads stay, and no longer spin.
- [turns](turns.md): What a turn costs below saturation.
- [thread-cost](thread-cost.md): What the kernel's thread had lost since 0.3.0.
- [entry-cost](entry-cost.md): What an entry costs the kernel.
- [cost-of-a-message](cost-of-a-message.md): What a message costs when it has no company.
- [lone-message](lone-message.md): What one unbatched settlement costs the kernels.
- [lone-swap](lone-swap.md): What it costs the vats.
- [cold-code](cold-code.md): It runs six times slower than warm code would. Calls are direct, and modules are offered to copies by hash.
- [crank-cost](crank-cost.md): What a crank costs in the sandbox.
- [batched-cranks](batched-cranks.md): What a crank of many items costs.
- [ledger-cost](ledger-cost.md): What a payment costs the ledger.
- [footprints](footprints.md): Rows are brought into the CPU's cache before they are needed.
- [swap-counts](swap-counts.md): A test vat tells the kernel's gain from the protocol's.

## Measurements

- [costs-of-the-fixes-after-3ff6ef27](costs-of-the-fixes-after-3ff6ef27.md): No loss of rate shows, and the p99 is within its spread.
- [baseline](baseline.md): The first commit that did the whole job.
- [figures-0.3.0](figures-0.3.0.md): 0.3.0 and before.
- [figures-1b78ace](figures-1b78ace.md): On the way to 0.4.0.
- [figures-0.5.0](figures-0.5.0.md): 0.4.0 and 0.5.0.
- [figures-0.6.0](figures-0.6.0.md): 0.6.0, beside earlier versions.
- [figures-before-0.8.0](figures-before-0.8.0.md): the figures and plots of 0.6.0, and of the first batches.
- [figures-toward-0.8.0](figures-toward-0.8.0.md): Commits between 0.7.0 and 0.8.0.
- [costs-0.7.0](costs-0.7.0.md): What the fixes of 0.7.0 cost.
- [costs-of-the-fixes-after-0.7.0](costs-of-the-fixes-after-0.7.0.md): What the fixes after it cost.
- [costs-0.8.0](costs-0.8.0.md): What the fixes after 3ff6ef27 cost, and what the fault workloads showed.
- [batches-measured](batches-measured.md): What batches gained.
- [pay-measured](pay-measured.md): Payments by name.
- [many-machines](many-machines.md): 600 kernels at the peak, on many machines.
- [national-target](national-target.md): The busiest member of a national network, on many machines.
- [setting-up](setting-up.md): Why 600 members could not be set up, and what a deploy and a connection cost.
- [national-on-many-machines](national-on-many-machines.md): A national network's load, on many machines.
- [time-at-3ff6ef27](time-at-3ff6ef27.md): Where the time went at the full size, before small members were made cheap.
- [small-members-measured](small-members-measured.md): What the work on small members gained, and what it cost.
- [time-at-full-size](time-at-full-size.md): Where it goes now, and what stands in the way.

## Testing

- [judges-after-3ff6ef27](judges-after-3ff6ef27.md): Which judges came to accept more, and what independent readings made of each.
- [reading-for-0.8.0](reading-for-0.8.0.md): An independent reading of the last changed tests, excuses and promises.
- [record-of-0.8.0](record-of-0.8.0.md): The last independent check of clients' records against the promises.
- [simulator](simulator.md): The shipped code runs on a seeded clock, network and disk, under an oracle.
- [drill](drill.md): Real processes are judged only by what a user could see.
- [reading-books-at-rest](reading-books-at-rest.md): After a drain is abandoned, the drill stops its clients before it reads the books.
- [local-networks](local-networks.md): One crate starts every network on one machine.
- [played-members](played-members.md): One process plays a hub's members in a benchmark.
- [comparison](comparison.md): Today's vats and 0.7.0's run the same scripts.
- [independent-check](independent-check.md): A check of each promise, written from the documents alone.
- [exact-books](exact-books.md): The judges allow no operator's help after a restore.
- [one-rig](one-rig.md): The loads' checks move to the independent check and the simulator.
- [library-assumptions](library-assumptions.md): What the code assumes of its libraries.
- [ci-time](ci-time.md): Where CI's time goes.
- [weakened-tests](weakened-tests.md): Tests that had been loosened, and how they were made strict.
- [judges-0.7.0](judges-0.7.0.md): The same for 0.7.0.

## Checks of releases, and what stays broken

- [no-cure](no-cure.md): The argument for each fault that has no cure.
- [narrowed-promises](narrowed-promises.md): Promises that were narrowed by design.
- [first-cases](first-cases.md): The cases of 0.4.0's bugs, run again.
- [last-checks](last-checks.md): The last checks of 0.5.0.
- [second-look](second-look.md): Attempts to break the SDK, `apply`, the roster and the clients.
- [breaking-sites](breaking-sites.md): The same for relays, moves and the upgrade from 0.5.
- [money-review](money-review.md): The same for the money changes of 0.6.
- [payments-review](payments-review.md): The same for payments and parallel cranks.
- [review-of-members-operators-and-copies](review-of-members-operators-and-copies.md): The same for governors, operators and four copies.
- [outside-check-of-0.6.0](outside-check-of-0.6.0.md): Clients' records under faults, against each promise of 0.6.0.
- [last-checks-0.6.0](last-checks-0.6.0.md): Seeds, planted bugs and upgrades for 0.6.0.
- [cases-0.7.0](cases-0.7.0.md): Cases whose steps the fixes of 0.7.0 changed.
- [last-checks-0.7.0](last-checks-0.7.0.md): The last checks of 0.7.0.
- [cases-0.8.0](cases-0.8.0.md): The outside cases, and upgrades from 0.7.0, for 0.8.0.
- [promises-0.8.0](promises-0.8.0.md): Each promise of 0.8.0, checked on real processes by someone who wrote none of it.
- [seeds-0.8.0](seeds-0.8.0.md): Fresh seeds and planted bugs, for 0.8.0.
