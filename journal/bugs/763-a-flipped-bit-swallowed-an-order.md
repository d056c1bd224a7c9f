# 763. One flipped bit made a new order get an old receipt

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** A reference was freed by deleting its slip, and a bit of its record in `stamp` flipped. An equal new order exited 0 with the first receipt.

**Cause.** The list of uses had no checksum, and decided whether an order was new.

**Fix.** No file decides that any more, and no key is freed. Every byte that [the queue](../outbox-queue.md) relies on has a checksum.

**Tests.** `TestAFlippedBitIsReportedAndHarmsOneRecordAtMost` and `TestADamagedOrderIsNeverSentAndHoldsUpNoOther`.
