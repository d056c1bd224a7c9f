# 456. A follower took withheld blocks for an idle ledger

**Status: fixed.**

**Found by.** A model, by reading the record of what earlier fixes had left.

**How it showed.** In simulated time every gateway sent empty pages, and a following stream waited in silence for ever.

**Cause.** It never held their word against a proven tip.

**Fix.** After 60 to 90 s with no block, it has one gateway prove the tip. If that is further on, an empty page counts as an outage, which the stream reports or times out on. Gateways that withhold the proof as well look like a lack of quorum, which the check of the roster reports.

**Tests.** `TestAFollowerDoesNotTakeWithheldBlocksForAnIdleLedger`.
