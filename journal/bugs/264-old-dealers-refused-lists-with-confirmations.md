# 264. Beside dealers of e4252846, a new gateway served no trade of an earlier epoch

**Status: fixed.**

**Found by.** An independent tester, a model, who took nodes back to e4252846 one at a time. No release had it.

**How it showed.** `read`, `prove` and `settle` failed with `0 dealers of epoch 2 confirm block 11 of epoch 1`, while `status` exited 0.

**Cause.** [A change](../confirmations-in-lists.md) that was once numbered 251 put confirmations in lists, with no new version. An old dealer refuses the whole list.

**Fix.** That change is taken out, since it only gained speed. Asking singly after a refusal would have been code for old programs alone.

**Cost.** For 25 s after a closing, the grid's median was 0.6 s without the change, and 0.4 s with it.

**Later.** The lists came back for epochs of version 4, in which no such dealer sits.

**Test.** `TestAConfirmationGoesInAListOnlyFromVersion4`. The tester's case passes on real processes of both builds.
