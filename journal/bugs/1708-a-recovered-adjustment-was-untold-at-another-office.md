# 1708. A recovered adjustment was untold at another office

**Status: fixed.**

**Found by.** An independent tester, a model.

**How it showed.** The buyer's half of an adjustment was written off, and recovered. The seller had heard `pending`, and went on from its cursor at an office that never lacked the trade. It heard nothing, and 1,000 of its 5,000 Wh were billed.

**Cause.** An office looked in the written-off spans for others' halves by the list of all voids, which has no adjustments.

**Fix.** It also reads the adjustments of those spans, and sorts them by their deals' parties. Adding them to the list would have missed the stretches that are stored already, and have had each member go through everybody's adjustments.

**Cost.** An office reads each written-off span's changes once after a start or a recovery, and keeps 16 bytes for each adjustment there. It was not timed. A ledger with no write-off pays nothing.

**Test.** `TestAnOfficeThatNeverLackedAnAdjustmentTellsTheOtherParty`.
