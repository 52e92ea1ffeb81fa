# Named grants

A reference dies with either kernel's incarnation. Recovering one lost disk in a network of twelve took about 80 commands, many of them
passing references again. Settlement that recovers by itself needs a way to call a party by a lasting name, and the party must know who calls.
`peak.toml` has over a million pairs of an escrow and a ledger, so neither kernel may keep a row for a pair. None of the options was timed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| What does a name resolve to? | Each call carries the name, and is looked up as it arrives. | A look-up that returns a reference costs an import and an export for each pair. That reference could be passed on, so its callee would not know who calls. |
| Who is the caller? | The member, which the link proves, and its vat's name. | With the member alone, any vat that a bank deploys could act as that bank's escrow. |
| Who decides which callers get in? | The granted object, from its own state. | A list in the kernel is a row for each caller, beside the one that a ledger keeps for a mandate anyway. |
| Where is a grant stored? | In a map of its vat's root. Holds, rollback, the audit and termination then need no new code. | A table of its own. |
| What does the caller hold? | An object that only its maker can call. It is collected in its own step unless it is stored, so it is never logged. | If any holder could call it in its own name, a vat that was given one as a callback would be a confused deputy. If it called in its maker's name, peers' calls would have to be forwarded. |
| What if the member has never been met? | A stream for whichever incarnation comes first. Limits, expiry, dead letters and retirement work as for any other. | A queue in front of the streams would need each of those again. |
| What if the incarnation ends first? | The call fails, as did not run or in doubt. | Sending it to the next one could run it twice, since the backup may have it. |

A call to a grant that a backup had yet to put in an outbox is failed as in doubt after the restore. The first draft would have sent it again.

The first crank to call a member that has no stream is not refused for a full outbox, since there is none yet. Its own limit of 32 MiB bounds it.
