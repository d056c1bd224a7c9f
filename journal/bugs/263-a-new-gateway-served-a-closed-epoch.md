# 263. A new gateway served an epoch that it knew to be closed

**Status: fixed.**

**Found by.** `TestLookup`, once in CI. A model that read the code named the cause.

**How it showed.** `unavailable: the proof is by the dealers of epoch 1, who have left`. Real dealers refuse to sign that, so a member would have been told to try again.

**Cause.** A gateway whose first block closed an epoch opened that epoch, kept the block, and only then opened the next. Calls in between went to the closed one.
Two earlier failures of tests had the same cause, and each was met with a wait in the rig. By reading, a call could also pass `epochFor` before any block was kept.

**Fix.** After a jump, the gateway opens only the committee that sits after the block. No call is served until the first block is taken in. A look-up asks for denials only in the latest epoch that the gateway has verified.
It does not wait for a recent tip as well: ex-dealers refuse to deny, so that would only change which retry the member gets. The rig's two waits are gone, and its dealers now refuse as real ones do.

**Test.** `TestAGatewayThatBeginsAtAClosingBlockNeverServesTheClosedEpoch` makes the opening of an epoch take 40 ms. It gave CI's message in 20 runs of 20 without the fix.
