# 368. Nothing marked a node's secrets against backup

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading the guides.

**How it shows.** A backup of the whole machine took the shares with it, and 22 of one epoch open every trade.

**Cause.** Only the runbook said not to.

**Fix.** The data folder gets a `CACHEDIR.TAG`, and it and each file of secrets get the no-dump flag. The key's folder gets the tag only while it holds nothing else, since an operator's key or a config there must be backed up.

No mark binds a backup program. Most heed these only when told to, and no snapshot does, so the runbook's rule stays.

**Cost.** Two system calls for each file of secrets that is written.

**Tests.** `TestAMovedKeyLeavesNoTwinAndItsFolderIsMarked`.
