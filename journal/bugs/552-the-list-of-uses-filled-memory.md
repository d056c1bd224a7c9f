# 552. The outbox's list of uses filled the agent's memory

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** With 16 million references, made up for the test, the agent took 336 MB, and its first trade 24 s. e4252846 had no such list.

**Cause.** Each process read the whole [list](../derived-ids.md) into a map.

**Fix.** Each 131,072 uses have a Bloom filter in `stamp.index`, of which a new reference reads 64 bytes. The agent then takes 23 MB. Its first trade takes 1.6 s while the index is made, and 0.18 s from then on. Each block has a checksum that ties it to the list, so a damaged or stale index is made again. Dropping old uses was rejected, since a standing order would get an old receipt.

**Cost.** 4 more bytes of disk for each trade. A reference that has been used reads 4 MB for each segment that lists it.

**Tests.** `TestALongListOfUsesTakesLittleMemory`, `TestNoStateOfTheIndexHidesAUse`, `TestARunningProcessFindsUsesAcrossTheEndOfASegment`.
