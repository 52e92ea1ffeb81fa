# Giving a lost pinned URL again, where a whole list survives

A design, with no code and no test. It covers a lost store whose `urls.revoked` survives, and a restore to an earlier time. Nothing covers the [loss of every list](../bugs/pinned-url-dies-in-a-restore.md#why-there-is-no-whole-cure).

Two kinds of revocation must be heeded, and each is already recorded outside the store. The kernel's are in `urls.revoked`, and a party's own are in its log at the directory.
The [first trial](pins-in-the-log.patch) had the party decide alone. Here each decides its half, and a URL comes back only if both agree.

1. A party gives each teller, desk and reader a random *gift ID*, which the object keeps. `Gift::Revoked` names that in place of a fingerprint.
2. At a pin, the kernel asks the object's vat for that ID. The party logs the ID with the terms, and answers once the directory has them. So a pin waits for another kernel, and a URL's revocation still does not.
3. The kernel lists the pin with the vat, the ID, the token's whole hash and the URL's chain of sources. No token leaves the store. A URL's ID will not do for the hash: it has 40 bits of one, and auditors see it.
4. After a restore whose lists are whole, the kernel asks the vat for the ID of each lost pin that has no source among those taken back.
5. Once it has recovered, the party refuses if its log has revoked the ID, gives the live object if it has one with that ID, and otherwise makes it from the terms.
6. The kernel holds that object under the hash, and makes the URL's row when the token is first presented.

| What the first trial did | What stops it |
|---|---|
| Revived a URL that the kernel had revoked | The lost pins leave those out (4). |
| Made a teller twice, so that its revocation missed | One ID names it in every history (1, 5). |
| Would let a URL escape a withdrawal | Its sources are listed (3, 4). |
| Put tokens at the directory | Only a hash is kept, and not there (3). |

## What is left

Only the set of lost pins exists, in `operate/lost_urls.rs`. The rest is:

- Two calls from the kernel to a vat, which is a new version of the ABI, with the SDKs' side of it. A vat that lacks them keeps today's behaviour.
- Gift IDs in the escrow and the ledger, with a migration for objects and logs that have fingerprints. A bank's and a hub's objects need the same.
- A table of URLs by hash, which `url list`, `url revoke`, a withdrawal and the graph's recount must all see.
- Deciding what a pin does while the directory is away. Today it succeeds.
- Refusing step 5 after `open_without '"directory"'`, since that may have undone a revocation.
- Tests: the three of the first trial on real kernels, a withdrawal before and after the restore, and a list that went back in its own file, which would now revive more than it does today.
