# 1763. An index on its own volume fills with no warning

**Status: open.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** With 2 MB left on their indexes' volumes, all four nodes were ready and reported 70 GB free, so neither disk alert could fire. They then exited within seconds of each other. After a restart they served reads, and they resumed once they had room. With an archive, the index is the only part that keeps growing.

**Cause.** `process.measureRoom` measures only the data folder. So do `Config.checkFree` and `Config.probeRoom`.

**Fix.** None yet, and none was tried. A node should measure `history/index` too, and go by the worse of the two.

**Test.** `TestANodeKeepsAReserveOnTheVolumeOfItsIndex`, which is expected to fail.
