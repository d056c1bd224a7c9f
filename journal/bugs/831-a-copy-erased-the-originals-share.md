# 831. A copy of a node erased the original's share

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with d4cfc1f8 as the control. It came with the fix of [802](802-a-mistyped-dir-kept-a-share.md), and was in no release.

**How it showed.** A stopped cluster was copied for a trial, and the copy went through one handover. The original then had no share at all, and could never read or save again.

**Cause.** The copy's `key.folders` named the original's data folders, which had secrets of the same ledger and node. It overwrote those. It also blanked the twins beside the original's keys, as a copy always had, and which had been harmless while the data folders kept the other copy.

**Fix.** A node erases in a former folder only if that folder says that it was last used with this very key file. Otherwise it logs the folder. The tester proposed to spare a folder whose key file still exists, but the original's key may be on a volume that is not mounted.

**Cost.** An operator who moves both folders must wipe the old data folder, as before 802.

**Test.** `TestACopyOfANodeErasesNothingInTheOriginalsDataFolder`.
