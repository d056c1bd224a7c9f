# 94. An ex-dealer that never sees its closing block keeps its share

**Status: a limit.**

**Found by.** It was admitted as a limit in the documents of 1724c7b, and the record does not say who first saw it. An independent review of keys and the handover, and an independent review of secrecy, confirmed it by reading.

**How it showed.** A review found it by reading, and the specification admits it. A dealer that is cut off before its epoch closes keeps that epoch's secrets until it hears again. Whoever copies it meanwhile has one more share of that epoch, and it counts among that committee's 21.

**Cause.** A dealer erases when the closing block is durable on its disk.

**Fix.** None is possible. Take two runs in which a dealer hears nothing from the same moment on. In the first the others close the epoch. In the second a partition or a blackout has cut off every honest dealer, and the epoch stays open. The dealer sees the same in both, so whatever makes it erase in the first makes all of them erase in the second. The vault key, and every saved trade with it, would then be lost. To lock the share under a key that other dealers hold fails in the same way: they could lend that key to a thief, or withhold it from the 22 who must serve readers.

Such a node shows as overdue, so that its operator can reconnect it or destroy its disk.

**Tests.** `TestAnExDealerThatStaysCutOffErases` is expected to fail, with `an ex-dealer still holds its share`. Its control is `TestAnExDealerErasesWhenItHearsAgain`.

**Cost.** None.

**Attempts to break it.** An independent review read the argument and found no gap. To keep the share in memory alone, or to erase that copy by a clock, fails by the same two runs.
