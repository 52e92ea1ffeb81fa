# An ISO 20022 message was taken for another
- **Found by:** an independent test on real processes, before the worker was merged.
- **How it showed, and each fix:**

| What happened | Now |
|---|---|
| A pacs.008 with no settlement date was paid twice, when it was sent again under a header of the next day. | It needs `IntrBkSttlmDt`, as ISO's own rule says. |
| An inquiry about a `TxId` that was never sent got `ACSC`, from a payment with its `MsgId` and no `TxId`. | A reference that the payment lacks is untrue, unless it is `NOTPROVIDED`. |
| After a restore, a true repeat under a new header got `AM05`, which invites a new identifier, and so a second payment. | While the bank lacks the first message, the worker says that it cannot tell. |
| Two banks used one `TxId`, and their entries had one `AcctSvcrRef`. A core that skips repeats by it would lose one. | It also depends on the other bank and the side. |
| A payer's details named one payee, and its document another. The offer showed one, and the camt.054 is made from the other. | The payee's worker declines it. |
| Supplementary data could hold a `<Message event="committed">`, which a core that searches a page at any depth would believe. | That name is refused within a document. |
| A request of 110 KB with one long namespace took 0.85 s, since each element had a copy. | A namespace has at most 256 bytes. |

- **Cause:** Where a fact was missing, the worker went by the next best one.
- **What held:** 843 payments and racing returns were each sent several times, while both workers and both banks were killed, and each bank was restored. No answer contradicted another, and both feeds and statements matched the ledgers.
- **Test:** `no_message_is_taken_for_another` in crates/cli/tests/commands/iso20022.rs, and `a_bad_message_is_refused_with_its_cause` in crates/iso20022/src/tests.rs.
