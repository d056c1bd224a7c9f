# 627. A reset that came after a draw left the lost key in its seat

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, with a control. e4252846 has it too.

**How it showed.** A node's key file was gone, and a draw made that key its seat's voting key. The operator's reset ended the alarm, but no renewal followed, so a thief of the file kept the seat's vote.

**Cause.** The reset brings the old key back from the spare, and the node filed it under the reset's generation. It asks for a renewal only if its keys are of an earlier one.

**Fix.** A key from the spare is filed under generation 0.

**Cost.** Such a reset now adds an epoch, as others do.

**Tests.** Before the fix, `TestAResetAfterADrawRetiresTheLostKey` printed `the seat still votes by the lost key`.
