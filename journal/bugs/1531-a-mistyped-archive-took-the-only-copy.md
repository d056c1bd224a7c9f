# 1531. A mistyped archive took the only copy

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Three nodes of four restarted with `archives` naming another folder that had the label. They refilled it, and dropped new volumes into it alone. After the correction, settlement stopped at 44 of 96 trades.

**Cause.** The only guard was that the archive has the first and the last dropped volume, and the mender supplies those to any labelled folder. The mark still named the true archive, but nothing asked it.

**Fix.** A node drops nothing unless it lists an archive that the mark has as the furthest, or `abandoned_archive` names that one. Until then the mark does not take in the new place, so a restart does not launder it. See [places-that-keep-history](../places-that-keep-history.md).

**Cost.** An operator who renames an archive without listing both names for a while must add one setting. Until then the disk grows, and each start reads the archive in full.

**What is left.** A node that has never dropped anything, or has lost its key folder, has nothing to compare with. Another labelled volume at the same path passes for the archive, emptied.

**Tests.** `TestNothingIsDroppedIntoAnArchiveToWhichTheNodeHasNotMoved`, `TestOnlyTheArchivesThatTookTheLastDropAreHome`.
