# A pinned teller, desk or reader dies in a restore
- **Found by:** the independent test of admitted faults (admitted/42).
- **How it showed:** `UnknownUrl`, if it was made after the backup. The message gave four causes, none of them true, and the operator was told nothing.
- **Cause:** The object and its URL are only rows of the store.
- **Cure:** [the kernel lists a sealed deed at each pin](../pinned-urls-are-given-again.md), and asks the vat for the object.
- **For any other URL:** Each `UnknownUrl` of a restored kernel names the last restore and its backup, and says what to do. It does so for good, since a pin has no end. Anyone who can reach the port learns those two times.
  A restored store keeps the pins that `urls.revoked` lists, that it lacks and that were not taken back (`operate/lost_urls.rs`). `url lost` names them, `check` warns, and with no whole list `url lost` and `url keep` say that there may be others.
  Roots and imports are pinned from birth, and were in no list, so now they are.
  `url dismiss` lists each as ended. Otherwise the next restore would name it again, and a later backup would revive it beside its replacement.
- **Not done:** Naming pins from an archive's log after `--at`. That takes a second restore, to the archive's end, and tells more only if every list is lost too.
- **Left:** With no whole list, no cure is safe, as follows.
- **Test:** crates/cli/tests/commands/revived_urls.rs and lost_urls.rs.

## Why there is no whole cure

A cure must serve a pinned URL after a restore, must never serve a revoked one, and may not make a revocation wait for another kernel. A pin may wait for anything. Take two runs:

1. A backup is taken. A teller is made and pinned, and all that the cure wants is sent to other machines. The kernel is cut off from them, and then all its disks are lost.
2. The same, but during the cut the customer finds that the URL has leaked, and revokes it. That is confirmed, since it waits for no one. Then the disks are lost.

The backup, the archive, the directory, every peer and the token are the same in both, byte for byte. So is what the operator knows, since a holder revokes without them.
Someone now presents the token: the customer in the first run, and the thief in the second. The restored kernel must answer both alike, so it either loses a pinned URL or revives a revoked one.

| Idea | Why it does not get past that |
|---|---|
| The token names its object and terms, under a key that the backup has | It is the same token in both runs. It is also given before it is pinned, so it cannot say that it was, and URLs whose leases had ended would come back too. Its 16 bytes have no room for terms. |
| It comes back only on `url keep` | The operator cannot tell the runs apart either. `url keep` takes that risk for the backup's URLs, since the other choice is to lose every one, and it can first list each with its object. |
| The directory's entry lapses unless it is renewed | A revocation would have to wait for the lapse, which is a longer wait than for the directory. |
| The revoker keeps a receipt, and shows it after the restore | The thief may come first. |

A lost URL fails loudly and moves no money, so that is the side to fail on.

**The layout that avoids it:** three copies in three sites, so that a restore follows only the loss of all. With any layout, take a backup after pinning a URL and before giving it out, or wait 2 s for an archive that is not behind.

## The first trial

[It](../alternatives/pins-in-the-log.patch) logs each pinned token with its object's terms. After a restore the escrow makes the object again, and the kernel gives it the old token. It runs in the test kit only, where the test makes the calls that a kernel would.

A teller and a desk from after the backup paid and answered through two restores, within their scope. `revoke_teller` of the rebuilt teller outlasted a third, since each rebuilding logs the new fingerprint.
But a revoked teller pays again in two ways, each shown by a test in the patch:

- A URL that the kernel revoked comes back, since the kernel tells no vat, and forgets a revocation whose URL the backup lacks.
- A teller that one backup has is made a second time all the same, so its revocation misses the log's entry, and an older backup revives it.

By reading, the log also needs each URL's source, or an operator's withdrawal would miss what they had made. A token in the log would also give the URL to whoever has the recovery key and the directory.
