# Paying a member by its name

For twelve members to pay each other, 0.5.0 needed 132 secret files, and for 600 a network file of 112 MB that `apply` took 11 s to read. The options were not timed.

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Who says which kernel a name is? | The kernel's own roster, through one new host call. | The directory vat: its operator could send a name's payments anywhere, and it cannot check a claim to a name. |
| How does a mandate reach an escrow? | The escrow asks the ledger's named grant, which knows who calls. | A mailbox in the directory, whose operator could use every mandate that passed. |
| Which mandate is a member's? | `member:NAME`, for its vat `escrow`. | The member's bare name, as 0.5's manual names mandates: an upgrade would have handed those out. One for each vat: a member could multiply its limit. |
| When do two members connect? | At the first `payee`. That one call needs the directory. | At admission: a million connections, and each ledger's recovery would wait for every escrow. |
| How does a leg name a payee? | By a teller that may debit nothing. | Text in `ledger` changes a type in four libraries, and adds a wait to every settlement's path. |
| May any desk do it? | Only after `pay_by_name`. | Otherwise an upgrade would let every existing client pay into ledgers for which it was given no teller. |
| How does a bank refuse? | It empties the mandate's terms. | A revocation can be taken back only if the other member connects again. |

A file for 1,000 members, each with a ledger and an escrow, is now 0.3 MB, and `apply` takes 0.11 s of CPU at a stopped kernel. For 4,000 it is 1.2 MB and 0.58 s. Each is one run of a
lightly optimised build. With governors a member's file lists only itself.

Mandates were first stored under the member's name. A second reading saw that a later member of that name would get one, with its accounts to debit, so they are now stored under the ID.
`payee("south/ledger")` also got round `disconnect("south")`.

That a first payment needs the directory is a known issue. A restored ledger learns which escrows to ask only from its log there, so a connection that the log lacked could lose that escrow's payments.
To ask every member instead would make each recovery wait for a thousand kernels.
