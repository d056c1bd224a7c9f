# 802. One start with a mistyped `dir` left a share on the disk for good

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of d4cfc1f8, with a control.

**How it showed.** Two epochs after the mistake was put right, the wrong folder still held `secrets-1`, and nothing said so.

**Cause.** A node copies its twin into any empty data folder, and nothing remembered where the data had been.

**Fix.** `key.folders` lists the data folders, and is synced before a secret goes to a new one. When an epoch ends, the node overwrites its secrets in each of them, and logs the folder.

**Tests.** `TestAStartOnTheWrongFolderCostsOnlyTimeAndLeavesNoShare` fails without the fix.
