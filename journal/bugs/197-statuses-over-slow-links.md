# 197. Over very slow links, 64 dealers send more messages than a quick committee

**Status: open.**

**Found by.** Ordering's simulator, while the engine was written.

**How it showed.** With every message delayed by up to 1 s, 64 seats send more messages a second than when they seal ten blocks a second. They send no more blocks, and saving goes on. The extra messages are statuses of 28 bytes.

**Cause.** Each round that times out costs a wish from every seat to every other, which is 4,032 messages. A block costs 315.

**Fix.** None yet. Wishes could go to the next proposer alone, but they would then need signatures, and a faulty next proposer would need a fallback.

**Tests.** `TestSixtyFourSeatsSendNoMoreOverSlowLinks` is expected to fail. `TestASlowCommitteeSendsNoMoreThanAQuickOne` is its control.

**Cost.** None.

**Attempts to break it.** There is no fix to break.
