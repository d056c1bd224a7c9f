# 428. Derived IDs doubled or lost trades whose references were used again

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** The first form of [derived IDs](../derived-ids.md) doubled 4 of 237 trades after a backup of a busy outbox. It gave a standing order an old receipt after a restoration, or after a clean-up that kept only `stamp`. That order also needed the archive.

**Cause.** A draft was sent first, and made again under a second ID if its receipt was listed in a file of its own. Recovery did not write to that file.

**Fix.** The list is in `stamp`, recovery adds to it, and it chooses the salt before a draft is made. A slip that exists is never given another ID. The same tester then found that a snapshot of hard links could pass for a tidied folder, so the file `stamp-0` now stays in place.

**Cost.** `stamp` grows by 32 bytes for each trade, at one more sync, and each process reads it once: 0.6 s and 20 MB for 1.3 million trades.

**Tests.** `TestABackupWithADraftAndALaterStampDoublesNothing`, `TestAStandingOrderIsSavedEachWeekOfAnOutboxThatKeepsOnlyItsStamp`, `TestASnapshotThatMissesTheStampsPositionDoublesNothing`.
