# 194. Alerts missed outages, and useless nodes said that they were ready

**Status: fixed.**

**Found by.** Two models' reviews of 8315baf, with Prometheus and on real processes.

**How it showed.** `SealedDiskFilling` could not fire under the systemd unit. Nobody was paged for a gateway that refused every trade and was scraped once a minute, for one that lacked the roster in force, for a quiet ledger that lost its quorum, or for a node that exited every 90 s. A node that had been replaced, or listened on another port, passed `/readyz` and logged nothing.

**Cause.** The rules had met only invented series. node_exporter cannot enter the node's private folder. A window of one minute holds one sample at Prometheus's default interval. Members that cannot learn the roster never submit, and the service manager hides an exit from `up`. Readiness asked the node's own listener, and never the ledger.

**Fix.** The disk's rule uses the node's own measure. Every window over a counter spans three scrapes of a minute. `SealedRestarting` counts starts, and `SealedGatewayStalled` pages for a gateway that is not ready or keeps waiting, whatever it waits for. A node that the ledger does not list, or that does not answer at a listed address which its listener does not fit, fails `/readyz`, warns, and raises `SealedNodeUnlisted`.

Two other ways to find a misplaced node were not built. Comparing ports alone would refuse every forwarded port. Always dialling the listed address would fail behind any router that lets no machine call its own public address.

**Tests.** Four new cases in `alerts_test.yml`, `TestANodeOnAnotherPortIsReadyOnlyIfItsListedOneLeadsThere` and the transcript `replaced-node.txt`. `TestAlertsUseRealMetrics` now also demands that a real process serve each `node_` and `process_` series of the rules. `TestTheDiskAlertWatchesTheDataVolume` held a mount point against the config, and now demands the node's own measure.

**Cost.** `SealedSavingStalled` fires a minute later. A node behind a forwarded port must be able to dial its listed address.

**Attempts to break it.** Only its author's. Prometheus watched two real clusters at its default intervals of a minute. Within 255 s it paged for a gateway with an old roster, for the gateways of a quiet ledger with no quorum, and for a node that was killed every minute. The gateway that had the roster was not called stalled.
