# What we assume of libraries

The tests fake the disk, the network and the clock, so they cannot show that a library does what the code around it
expects. Each assumption below was read against the source or manual of the version in `Cargo.lock`. Read the rows
for a library again when it is upgraded. "Read" means just that: only those marked "ran" were also tried.

## Wrong

| Assumed | In fact | Outcome |
|---|---|---|
| No copying tool keeps a file's inode and birth time, so a copied store is always known for one | `cp` onto a file that exists keeps both. Ran: a store put back with `cp -a saved/. store/` answered with a stale balance until it met its peer. | A store also records the change time of its `lock` file, which such a copy alters |
| rustls takes key exchanges in the provider's order | Its server ranks them itself. Ran: every handshake had a retry and P-384. | Members offer only X25519, with a test. The client port still takes all three. |
| serde asks the decoder to skip each field that a type does not know | Tagged, untagged and flattened types copy the whole value first, and drop fields from the copy. Old code lost new fields there. | Fixed in the SDK, with a test |

## wasmtime 48

| Assumed | Where it is borne out |
|---|---|
| Fuel bounds time, bulk instructions included | `VariableOperatorCost` charges `memory.copy`, `fill` and `init` one unit a byte. `memory.grow` is free, and the sandbox charges for growth itself. |
| Fuel is exact only at calls and returns | `func_environ.rs` keeps it in a local and saves it there and at `unreachable`. The sandbox charges any other trap in full. |
| An error from `ResourceLimiter` is a trap | `limits.rs`. The default `memory_grow_failed` ignores the failure, and the sandbox overrides it. |
| `max_wasm_stack` does not make room for the stack | Its docs: overflowing the thread's stack aborts the process. The kernel's thread has 8 MiB more. |
| Equal `precompile_compatibility_hash`es mean that code deserializes | Its docs. `Module::deserialize` trusts its bytes, so the cache has a checksum and a private directory. |
| An instance takes 8 GiB of addresses | Two memories, each reserving 4 GiB and its guards (`tunables.rs`) |

## rustls 0.23 and tokio-rustls 0.26

| Assumed | Where it is borne out |
|---|---|
| A key that is off the roster is reported to its owner as `AccessDenied` | `error.rs` maps `ApplicationVerificationFailure` to that alert |
| A link can carry any number of records | TLS 1.3 keys are renewed on the write path at the cipher's limit (`conn.rs`) |
| So can a connection between copies, whose reader never writes | The writer changes keys without waiting for an answer, and the reader's allowance of 32 updates is reset by each record of data (`common_state.rs`) |
| Reading needs no flush, and sends nothing | `poll_fill_buf` only reads. `Pipe` keeps its own note of unflushed bytes. |

rustls deprecates its `ring` provider from 0.23.48, for having no post-quantum key exchange.

## raft 0.7

| Assumed | Where it is borne out |
|---|---|
| Only a leader's messages may leave before its sync | `raw_node.rs` sets `is_persisted_msg` for every other role |
| Committed entries are handed over only once they are synced here | `next_entries_since` stops at the lesser of `committed` and `persisted` |
| Only reads for sending need an entry's data, or may fail | `can_async` is true for `SendAppend`. A failed read of committed entries is fatal, and ours reads no disk. |
| `entries` gives at least one, however small the limit | Ours does |
| `read_index` is silently dropped until the leader has committed in its term | `step_leader`. `barrier` appends an empty record until then. |
| A vote for oneself blocks every other vote in that term, but no pre-vote for a later one | `can_vote` in `Raft::step` |
| A follower must never be told of a commit past its log | `commit_to` is fatal. The leader forgets a copy's progress at each new session, and older messages are refused. |

## postcard 1

| Assumed | Where it is borne out |
|---|---|
| `from_bytes` ignores trailing bytes | Its docs. Frames and entries from peers use `take_from_bytes`. |
| A false length allocates little | A list's size hint is withheld when it exceeds the input. A map's is not, but serde caps it. |
| Fields have no names, so none may be skipped or flattened | No stored or sent type uses those serde attributes. Adding a field or reordering variants changes the format. |

## hyper 1

| Assumed | Where it is borne out |
|---|---|
| `header_read_timeout` also closes an idle connection | Its timer starts when the connection begins to wait for a head (`proto/h1/conn.rs`). The Python client drops its own at 20 s. |
| A client that closes its sending side has hung up | `half_close` is off by default. Its call carries on, and its key finds the outcome. |
| The buffer may be 32 KiB | `max_buf_size` panics only below 8 KiB |

## Linux

| Assumed | Where it is borne out |
|---|---|
| `fdatasync` covers a file's length but not its name | fsync(2). The directory is synced when a store's file is made, and after a settings file is renamed. |
| `sync_file_range` makes nothing durable | Its manual. It only paces writes, and its error is treated as a failed sync. |
| After a failed sync, dropping the cache shows what the disk holds | posix_fadvise(2) only "attempts" this, and leaves dirty pages. Not tried on a failing device: the tests' faults are simulated above the file system. |
| `TCP_USER_TIMEOUT` ends a connection whose bytes go unacknowledged | tcp(7). It also ends one whose reader has stalled for as long, so a copy that blocks for 2 s is dialled again. That costs only time. |
