# 129. `SealedDiskFilling` did not watch the data volume

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, by reading at 555d518.

**How it showed.** The rule selected the mount point `/var/lib/sealed`, but the unit and the example config put the volume at `/var/lib/sealed/node/data`. The only early warning of a full disk could not fire.

**Cause.** Nothing tied the rule to the config, and its own test used the same wrong path.

**Fix.** The rule selects every mount point at or below `/var/lib/sealed`.

**Tests.** `TestTheDiskAlertWatchesTheDataVolume`, which fails without the fix. The case in `alerts_test.yml` has the true path, but `promtool` was not run on it.

**Cost.** None.

**Attempts to break it.** An independent tester compared the rule with the unit, the example config and the Dockerfile's example, and found that they agree. This was by reading alone, without `promtool`.
