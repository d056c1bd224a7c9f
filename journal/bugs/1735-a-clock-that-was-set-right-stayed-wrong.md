# 1735. A slow clock that was set right left the agent running ahead

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** An agent started with a clock that was 8 minutes slow, which was then set right. The fate of an open offer got 503 until the member saved a trade.

**Cause.** The correction was added to the wall clock, whatever had become of that. A block of unknown age can only raise a correction, and `Member.Now` left it alone once the clock agreed with the ledger.

**Fix.** A correction notes the wall clock and the monotonic clock, and ends when the two have drifted apart by over two seconds, which means that the clock was set. Carrying the ledger's time forward on the monotonic clock would be wrong after a suspension, which that clock does not count. `Member.Now` also asks for a new block if the tip is behind the corrected clock, and ends a correction that the block shows to be needless, as after a gradual adjustment.

**Cost.** A clock that is set and is still wrong goes uncorrected until the next block that the member sees.

**Test.** `TestACorrectionEndsWhenTheClockIsSet`.
