# 127. A start with a wrong `id` claimed an empty data folder

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** The start was refused. With the config corrected, the node refused for ever, saying that the folder belonged to another node and must be kept.

**Cause.** The `owner` file was written before the key file was compared with the config.

**Fix.** A start still checks `owner` first, but writes it only after the key file and the watermark have been accepted. A start that is not refused does claim the folder, as when a node that has never run is given another ledger's genesis. Such a folder may hold secrets, so it stays refused, and the runbook says to move it aside.

**Tests.** `TestARefusedStartDoesNotClaimAnEmptyDirectory`. Without the fix it printed `the refused start has claimed the directory`.

**Cost.** None.

**Attempts to break it.** An independent tester, on real processes at a62f84e, started a node with another's `id`, key or genesis, and with no key, on an empty folder and on one without its `owner` file. It ran with the corrected config in all eight cases, twice. It also started after each of 15 kills early in a start on an empty folder.
