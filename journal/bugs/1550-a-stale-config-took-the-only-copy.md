# 1550. A stale config took the only copy

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Three nodes of four finished a move, and then started with the config from before it. They dropped into the old archive alone. Once that was deleted, settlement stopped at about 42 of 96 trades.

**Cause.** [1531](1531-a-mistyped-archive-took-the-only-copy.md) accepts any archive that the mark has as the furthest. The one that was left stayed in the mark, and tied until the next drop, or for a node with an empty data folder.

**Fix.** The mark forgets an archive that the config no longer lists, as soon as a listed one has been read as far. That also covers a move that is called off, and an abandoned archive. See [places-that-keep-history](../places-that-keep-history.md).

**Cost.** If one of two archives is left out of the config by mistake, it is read in full once it is back.

**What is left.** A move ends at the first start without the old entry. A stale config before that looks like a move that was called off. A move that ended under an earlier release is noted at the first start under this one.

**Tests.** `TestAStaleConfigLeadsNoDropIntoAnArchiveThatWasLeft`.
