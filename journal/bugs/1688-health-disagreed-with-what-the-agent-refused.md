# 1688. Health disagreed with what the agent refused

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** A restored agent with no office, and the agent of a removed member, were healthy. A mended agent stayed unhealthy until its next order.

**Cause.** Health looked neither at the census nor at the disk, and the queue's blockage outlived the job that had shown it.

**Fix.** A deal and health judge the census by the same facts. Health also reports a refused key, a full outbox and a disk that has refused a write and still does. A blockage ends with a refusal, or with the last job. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** While health fails for the census, that is tried every 10 to 20 s, and not every 5 to 10 minutes, since a controller that waits for health asks for nothing.

**Test.** `TestHealthFailsWheneverTheCensusRefusesDeals` and `TestABlockageEndsWithTheLastJob`.
