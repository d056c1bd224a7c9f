# 1820. A backlog of large trades takes the agent past 64 MB

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** 1,000 trades of 64 KB waited for a member among 40,000. Paging through them took its agent to 78 MB of anonymous memory with one reader, and to 108 MB with two.

**Cause.** A watch bounded the frames that wait to be verified by their number, 256, and not by their bytes. The queue, the burst and its opened items could each hold 16 MB.

**Fix.** The queue also has a bound of 1 MiB, and so has each burst. A burst that has filled it counts as a backlog, as one of 256 frames does. The same case now peaks at 35 MB with two readers.

**Cost.** Trades of 64 KB are opened 15 at a time, and so on one core.

**Test.** `TestABacklogOfLargeTradesComesAMegabyteAtATimeAndIsNotCurrent`.
