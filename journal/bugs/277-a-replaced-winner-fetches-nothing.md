# 277. A winner that was replaced during its draw fetched no columns

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of e4252846.

**How it showed.** Beside one dead winner of four, another was away for 80 blocks and was replaced meanwhile. It caught up, lacked 80 columns for good, and the handover lapsed.

**Cause.** A node knew its seat from its pool or from the sitting committee, and such a winner is in neither.

**Fix.** A winner keeps its seat's columns, and its pool treats it as a mate.

**Cost.** None.

**Tests.** `TestAWinnerThatIsReplacedDuringItsDrawFetchesItsColumns` fails at e4252846.
