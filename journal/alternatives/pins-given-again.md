# Giving a lost pinned URL again, where a whole list survives

A design that was never built, since [a simpler one](../pinned-urls-are-given-again.md) was. It covers a lost store whose `urls.revoked` survives, and a restore to an earlier time. Nothing covers the [loss of every list](../bugs/pinned-url-dies-in-a-restore.md#why-there-is-no-whole-cure).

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
