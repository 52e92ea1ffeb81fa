# A store's format did not travel with its backups
- **Found by:** an independent test.
- **How it showed:** 3ff6ef27 restored a backup or an archive of this release, ended the incarnation, and then could not run the ledger. The other way round, an old backup that was restored at the one upgraded copy shut out the other two.
- **Cause:** A restored store got the format of the program that restored it. Any command that opened a store could raise that.
- **Fix:** A backup's format is now 3, and an archive object's 2, if their store's is 5. A restored store gets the format that those name. Only a running kernel raises it.
  The restored copy was then the only member, and raised it with the entry that added its first newcomer. It now counts every copy on its list, unless it has just founded a new kernel (`an_earlier_backup_that_is_restored_at_the_one_upgraded_copy_shuts_out_no_other`).
- **A slip in that fix:** Every object that had been read counted, so a point from before an upgrade got format 5 too. An independent test found that.
- **Left:** An archive's first format does not tell 3 from 4, so it is restored as 4, which 0.7.0 refuses. Restore it at a copy of 0.7.0 if those must go on.
- **Test:** `a_backup_keeps_out_the_programs_that_its_store_does`, `each_point_keeps_out_the_programs_that_its_store_did` and `a_stored_backup_restores_a_kernel_that_lost_every_copy`.
- **Cost:** Two formats' numbers. An earlier program cannot read or add to an archive that this one has written to, so restore its points with this one.
