# 821. A move to the same archive under another name looked finished

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** With a link to the old folder, or the old bucket at another address, both gauges went to 0. Clearing out the old archive then emptied both.

**Cause.** Two archives were told apart by their text.

**Fix.** A token with a random name is put into one and sought in the other. See [archives-that-will-last](../archives-that-will-last.md).

**Tests.** `TestAMoveToTheSamePlaceUnderAnotherNameNeverLooksFinished`, `TestAnArchiveThatWasCopiedIntoTheOtherIsNotTakenForIt`, `TestNothingIsDroppedWithoutATrueCopyThatWillLast`.

**What is left.** An archive in a subfolder of the other is a separate place by this test, and is lost with it. The guide forbids it.
