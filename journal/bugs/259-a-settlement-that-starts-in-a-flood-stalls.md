# 259. A settlement that starts in a flood of CPU stalls

**Status: fixed.**

**Found by.** `TestOverload`, in which settlement gave nothing for 5 to 30 s. It was noted under [bug 232](232-the-start-of-an-overload-of-cpu.md).

**Cause.** Every call waited seconds for its turn, and a new stream made 32 round trips for its first full batch. The manifest's 16 parts came one or two at a time, because a transfer asks for more only if several arrive within a second.
The batch was then read as 1,024 single trades, 64 at a time, although the window soon had room for it whole. So a slow gateway was sent a thousand reads in place of one.

**Fix.** A connection that has carried a question of a grant's holder, and no trade, waits for no turn. A stream takes the rest of a batch whole once its window allows. The interval of a manifest's transfer is twice the stream's latency, from 1 to 4 s.

**What is left.** Where every round trip does take 2 s, the first full batch takes 24 s, against 65. [The journal](../start-of-a-flood.md#settlement) has the other figures.

**Test.** `TestASettlementThatStartsInAFloodSoonTakesWholeBatches` and `TestAnExemptConnectionWaitsForNoTurnUntilItTrades`.
