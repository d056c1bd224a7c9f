# 280. One fast clock made an idle ledger seal 15 empty blocks a second

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One dealer of four had a clock that was 20 minutes fast. Every node's history grew by 1 GB a day, and no log warned.

**Cause.** The dealer found the draw due, and called for a block at every height. The others' blocks were dated too early to open it, and its own were overruled.

**Fix.** After f + 1 blocks that leave a handover due, a dealer rests from calling for it: for 1 s, and then twice as long each time, up to 15 minutes. From the fifth rest on it warns of its clock. Its own proposals still open the handover, and it still calls for one that a decree has made due.

**Cost.** None while clocks agree. A liar can still call for empty blocks at will.

**Tests.** `TestAFastClockCallsForEverFewerBlocks`.
