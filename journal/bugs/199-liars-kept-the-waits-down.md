# 199. Liars kept the waits from growing, and no trade was saved for minutes

**Status: fixed.**

**Found by.** An independent tester, by reading the code.

**How it showed.** In ordering's simulator, with 64 seats, 21 liars and one honest dealer 0.4 s slow, a batch waited 681, 526, 314 and 99 s on seeds 1 to 4. Beside liars that only seal empty blocks it waits 9 s.

**Cause.** The waits grow once 33 seats' last turns have timed out. Each liar had all dealers lock on an empty block, and then gave up its turn, which counts as no timeout. The next honest proposer had to propose that block again, and the liars voted for it, so it was sealed at once. That cleared the honest seat's timeout. About 14 of the 43 honest seats follow a liar in each lap, so the count stayed near 29. The CometBFT engine had a test of old blocks that hold the timeouts down, and its heir had no such scenario.

**Fix.** A round that seals an earlier round's block ends as `Resealed`, which changes nothing that is known of its proposer. The same seeds wait 19, 18, 17 and 20 s.

**Tests.** `TestLiarsCannotKeepTheWaitsFromGrowing`, with the liar `foist`.

**Cost.** After an outage, a seat whose turn went to an old block keeps its long wait for one more lap.

**Attempts to break it.** Liars that let their turns time out, in place of giving them up, got 21 s even before the fix. They can still keep 14 honest turns a lap from counting, which is why 9 s became 19 s.
