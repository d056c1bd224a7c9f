# 197. Over very slow links, 64 dealers send more messages than a quick committee

**Status: fixed.**

**Found by.** Ordering's simulator, while the engine was written.

**How it showed.** With every message delayed by up to 1 s, 64 seats send more messages a second than when they seal ten blocks a second. They send no more blocks, and saving goes on. The extra messages are statuses of 28 bytes.

**Cause.** Each round that times out costs a wish from every seat to every other, which is 4,032 messages. A block costs 315.

**Fix.** Rounds kept timing out because a long turn that made a block was followed by one of 2 s. The next turn now [keeps the wait that a block has needed](../ibft-waits.md#the-second-design). Over 200 s the committee sends 2,400 messages a second, where it sent 4,500 and a quick one sends 3,150. It makes three times as many blocks.

**Tests.** `TestSixtyFourSeatsSendNoMoreOverSlowLinks`.

**Cost.** A row of liars can keep a grown wait going until the next honest turn, but cannot lengthen it.

**Attempts to break it.** None by another tester. A round that times out still costs 4,032 statuses, so a committee sends more than a quick one for as long as most rounds fail.
