# 1704. The guides promised too much of a record and of a correction

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** `GET /v1/trades/{id}/record` was the same before and after a cancellation, though the guide said that it gives the reason why a trade does not count. And one party was refused the trade that its own correction names as `by`.

**Cause.** A record is the verdict on one trade, which needs no office and never changes. `by` is the later half of a void or an adjustment, which is sealed to one party, and all readers of a correction must get the same line.

**Fix.** The behaviour is right, and stays. The guides now say so, and name where a deal's standing and the party's own half are found.

**Cost.** None.

**Test.** None, since no program changed.
