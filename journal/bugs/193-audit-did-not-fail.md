# 193. `audit` hung on a full scratch folder, and succeeded without a quorum

**Status: fixed.**

**Found by.** Two models' reviews of 8315baf, on real processes.

**How it showed.** Under `ulimit -f 100`, an audit of 900,000 trades that takes 4 s still ran after 40 s, printed 7,000 errors and ignored SIGTERM. Without a quorum, `audit` said that the ledger's end is unknown, and exited 0. So did `handovers`.

**Cause.** The audit opened Pebble without the guards that a node's index has, and Pebble tries a failed flush again for ever. The unknown end was printed as a remark.

**Fix.** The audit opens its database by `store.OpenScratch`, which has the index's guards, and checks for a failure before each block's IDs. Both commands print what they found valid, and then fail with `unconfirmed`. `sealed log` still exits 0, since it promises one node's order and no more.

**Tests.** `TestAFullScratchFolderGivesAnError`, for a table and for the manifest, and the transcript `unknown-end.txt`. The real audit of 910,730 trades under that limit now ends after 1.7 s with one error, and removes its folder.

**Cost.** A script that audits a node of a ledger with no quorum gets exit 1.

**Attempts to break it.** An independent tester switched the fix off, and a test failed. The script that showed the fault passes on real processes.
