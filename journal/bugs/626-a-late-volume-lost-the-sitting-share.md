# 626. A node destroyed its sitting share on a volume that came late

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, each case with a control.

**How it showed.** A dealer started on an old data disk, so the twin beside its key was the only copy of its share. The key's volume was mounted 2 s late, or answered 6 s late. The node then erased that twin. With three dealers of four, a saved trade could never be read again.

**Cause.** Three places erased or replaced a file by its name, having judged by other files.

- A save removed every epoch that was not in memory, also one that had never been loaded.
- The sentry saw a lapsed offer on the one volume that answered, and dropped that epoch from both.
- Mending wrote the old disk's offer over a twin that had been missing at the start. This one was found by reading.

**Fix.** Only an epoch's retirement erases unread. Otherwise each file is read first, and stays if it is later than anything that the node has held for that epoch, or holds other keys than the void ones. Each volume is still read apart from the other. A restart loads the twin.

A tester of this fix had the twin's reads fail for 6 s, and it was erased all the same. A twin that cannot be read now stays too, unless the node has read or written it before, or holds that seat's keys.

Such a start still counts as a lost watermark. So where three dealers of four did it at once, the shares stayed, but the tester's read failed all the same. That is [the wait for their operators](96-every-copy-lost.md), whose steps were not played here.

**Cost.** One more read before such an erasure or a mending. Lapsed keys that a node has never loaded stay until its restart, its next offer, or the end of their epoch.

**Tests.** `TestATwinThatCameAfterTheStartGoesOnlyWithItsEpoch`, `TestATwinThatWasNeverReadOutlastsALapsedOffer` and `TestALapsedOfferOnOneVolumeTakesNoOtherKeysWithIt` failed before the fix.
