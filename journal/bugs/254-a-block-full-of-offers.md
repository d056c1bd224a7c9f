# 254. Short of CPU, a block full of offers fails round after round

**Status: open.**

**Found by.** `perf` over 128 nodes on about four cores, once [bug 252](252-slow-blocks-made-keying-slower.md) was fixed.

**How it showed.** No block came for 10 s in Keying. In `siege` on five or six cores it was 18 s, and over a dozen rounds. Every trade was saved later.

**Cause.** After a second without a block, all winners repeat their offers to the same proposers. Checking that block outlasts its round, and dealers check it again in each.

**Tried.** [A window of offers](../after-a-handover.md#keying), which was taken out again.

[Remembering the offers and rekeys that have passed](../prototypes/remembered-offers.patch) did not end the stall, so it stayed out too. Checking them again is therefore not the whole cause. The handshakes by which offers reach the proposers are the next suspect.
Each pair below played a `siege` of 40 s with 128 nodes and files in memory, both builds at once on the same cores. The first figure is without the patch.

| Trades a second, and cores for both | Longest gap between blocks, s | The handover took, s | p99, s |
|---|---|---|---|
| 100, 11 | 3.1, 2.3 | 23, 16 | 6.3, 4.6 |
| 100, 11 | 3.4, 3.4 | 22, 18 | 6.1, 7.2 |
| 100, 11 | 2.6, 1.1 | 17, 15 | 3.5, 3.9 |
| 200, 9 | 8.5, 9.4 | 35, 43 | Both left about a sixth unsaved |
| 200, 9 | 6.4, 8.6 | 36, 43 | 42, 49 |
| 200, 9 | 5.2, 2.9 | 35, 31 | 41, 45 |

All the notes of a handover among 64 take one core 48 ms to apply (`BenchmarkApply`). So a full block outlasts its round only where a dealer has a small part of a core. No further cure was built.
[A profile of 128 nodes](../a-handover-at-the-crest.md#what-it-computes) gives Drawing, Keying and Dealing 22 core-seconds, of which checking notes is a third.

**Tests.** `TestASlowBlockDoesNotFillTheNextWithOffers` is expected to fail. It shows the full block, and not the stall.
