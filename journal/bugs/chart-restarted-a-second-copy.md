# An upgrade of the chart could stop a second copy, and no pod could be restored

- **Found by:** the independent test of assumptions, by reading.
- **How it showed:** It was not run, for want of a cluster.
- **Cause:** With `Parallel`, a rolling update waits only for higher pods. A pod's kernel could not be stopped without its container.
- **Fix:** The strategy is `OnDelete`, and `deploy/chart/restart` takes each pod while the others are sound, with the leader last. The value `stopped` starts pods with no kernel.
- **Cost:** An upgrade takes a second command. The test plays the part of `kubectl`.
- **Test:** `test_a_restart_takes_no_copy_while_another_is_down_and_the_leader_last` and `test_a_backup_is_restored_in_stopped_pods` in clients/python/tests/test_chart.py, seen to fail without the fix.
