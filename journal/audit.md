# What an auditor can check

**The problem.** In a trial, creating 999,999,999 left nothing in `action export`, no row named anyone, and a backup had the ledger's root token in the clear.

## Which calls are recorded

A row takes about 200 bytes and is never deleted, so recording 100,000 settlements a second would write 1.7 TB a day.

| Option | Outcome |
|---|---|
| A list of method names in `kernel.toml` | Whoever is audited edits it, and a busy vat from 0.5 fills the disk at the upgrade |
| Record each crank that writes | Needs no list of reads, but still one of payments, and a crank does not know who called |
| A method is routine once it is frequent | Needs nothing from vats, but 100 harmless calls to `open_accounts` would hide the next |
| **The module lists its routine methods; with no list, frequency decides** | Chosen. A method that its author forgot is recorded. The list changes only by an upgrade, which is recorded. |

One list proved too few. An operator's `settle` should be recorded and their `balance` should not, and the caller's `--read` is only a claim.
A routine call pays for one look-up in a map of roots, and a comparison of names.

Arguments were first shown with `serde_json`. Linking that into the kernel broke type inference in tests that use the test kit (`assert_eq!(list, [])`), so it would have broken users' too.

A hash chain alone can be recomputed by whoever edits the export, so the kernel signs its head. That does not bind the kernel's owner. Only a hash that someone else has kept does.

## URLs in backups

| Option | Outcome |
|---|---|
| Store only each token's hash | `vat url`, `apply` and the repeat of a call must give a URL again, so tokens must be recoverable. The store's secret for object names would still give a member any object. |
| Encrypt tokens with a key outside the store | Three copies must share it. To lose it ends every URL, and with them the idempotency keys that prevent a second payment. |
| Encrypt backups with a new key file | Someone who keeps the files that 0.5's manual names could not restore |
| Encrypt them to the kernel's Ed25519 keys, as X25519 | Written first, since the roster has every copy's public key. The age library now leaves that kind out unless asked, as it is not post-quantum, and a backup is kept for years. |
| **Encrypt them to post-quantum keys derived from each copy's `key.pem`** | Chosen. It also covers balances and names. The leader asks the other copies for their public halves. |

Earlier keys open new backups too, until `backup.keys` is moved. At first they did not, and whoever forgot to keep the new key after a rotation had backups that nothing opened.
The price is one more step after a theft.

The live store is not encrypted. It lies beside `key.pem`, so a key there would add nothing.

A URL's ID has three bytes of its token, so that its row is found with no index. That leaves 104 secret bits. The usual cursor of 64 bits would have given away half of a token.

## Proofs and timelines

Signing each outcome, or each batch, puts work on every payment for the few that are ever disputed. The kernel signs on request, and only the answer to `evidence`.

For a slow payment's timeline, the kernel could have kept each link's stalls, and `why` matched them by time. That is a guess, and is lost in a failover.
The escrow keeps the times instead, once 250 ms have passed. It waited for all of a payment's ledgers together, and so could not tell which was late. It now wakes once, after a second; sooner would add cranks in overload.

Spans are written as OTLP's JSON directly. The OpenTelemetry SDK builds spans as they happen, and these are made afterwards from the escrow's times.
