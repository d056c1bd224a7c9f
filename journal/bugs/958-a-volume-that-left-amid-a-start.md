# 958. A key volume that left amid a start forked the order

**Status: fixed.**

**Found by.** An independent tester, a model, who read the fix of [955](955-a-stand-in-took-the-votes-of-a-running-dealer.md) and then ran it on real processes.

**How it showed.** Two dealers of four each started once without their data volumes. In a later start their key volumes left, after the key had been read and before the watermark was.
They sealed a trade with a third dealer, and all were killed. They then started without their data volumes, beside the fourth dealer, and sealed another trade.
Both receipts had position 7, in the one run. The tester had paused each start there, as a slow disk would. With the pause alone there was one receipt.

**Cause.** The node looked for its key in one folder, and for its watermark in another. It had a key, so it took the stand-in for a watermark that was lost, confirmed it, and voted there.
A volume that arrived between the reading of the watermark and its rewriting had the opposite fault: the stand-in replaced the true file.

**Fix.** A start notes which folder it is in before it looks for the key, and fails if that has changed before the new watermark takes its name, or by the time that it is open.
One function now decides what a stand-in is, in place of four checks.

The keeper had a like gap, found by reading. It asked whether the volume was away and then whether the key file was whole, and could so write the key beneath the mount point. It now asks in the other order.

**Test.** `TestAStartFailsAndHarmsNoWatermarkIfItsVolumeMoves`.
