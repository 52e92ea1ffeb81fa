# What two fixes left (E41 and part of N17)
- **Found by:** an independent test of those fixes.
- **E41.** Giving each line its own key in a core's feed changed the key of a second line with a made-up `~details` reference. So a core that had it from 3ff6ef27 books it again, if the bank is restored and upgraded between.
  [Such a core now keeps its keys](upgrade-changed-a-commits-key.md).
- **N17.** A clean stop's token stays in a machine's memory if its copy next runs elsewhere. It then vouches for an image of that stop's disk, if that is put back there. Release 3ff6ef27 trusted such a disk with no token. [The token now lapses](stop-token-outlived-a-run-elsewhere.md).
- **Tests and costs:** See those two pages.
