# 250. A node whose base or catalogue decayed in both copies did not start

**Status: fixed.**

**Found by.** A model that had not written the code, with `make search ARGS='-storms -archives'`. Five of 41 new seeds failed the check `exit`. No release had the fault.

**Cause.** Those files say what the node has dropped, and nothing else does. The node told its operator to remove the history, although P27 promises that it mends damage by itself.

**Fix.** It renames the history to `history.damaged-TIME`, and starts as after the loss of its disk. It still refuses to start if the files are missing or cannot be read, since they may come back.

**Cost.** The old folder takes room until the operator removes it. The node counts among the 21 until it has its columns again.

**Tests.** `TestANodeReturnsAfterBothCopiesOfItsBaseOrCatalogueDecay`.
