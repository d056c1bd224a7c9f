# 1644. An order from before version 4 was saved twice once its slip was lost

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** That happened after an upgrade with `--from`, past a written-off trade, and for a trade of 0.1.0, which has no mark. Release 0.3.0 had known the last by its content.

**Cause.** The list of old references took every key that it lacked for new.

**Fix.** The list says what it has not read, and holds a hash of each order whose reference is unknown. A key with no time that may be such an order gets `lost_key`. A dated key says that an order is new.

**What is left.** The first version doubted every old trade with no reference, and so refused a new order that equalled one. The rolling upgrade's test showed that. Now it doubts them only if the slips are all gone, or were recovered. So a single lost slip of 0.1.0 still goes unnoticed ([1657](1657-one-lost-slip-of-the-first-release.md)).

**Cost.** After `--from`, new orders need dated keys. After a lost outbox, so does an order that equals an old one which had no reference. Release 0.4.0 calls a list with such entries damaged.

**Test.** `TestAnUpgradeFromAPositionSavesNoOldOrderAgain`, `TestAnUpgradePastAWrittenOffTradeSavesNoOldOrderAgain` and `TestAnOldOrderWhoseReferenceIsLostIsNotSavedAgain`.
