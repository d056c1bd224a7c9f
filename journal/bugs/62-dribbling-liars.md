# 62. Each liar could add 3 s to a read

**Status: fixed.**

**Found by.** An independent review of reading, settlement and the commands, and an independent review of a member's own machine, both at 1724c7b.

**How it showed.** A review left just a threshold of honest dealers up, of whom one had no key share, and had one liar answer each query after 2.8 s. Beside five liars a read took 17.8 s, against 6.1 s. At 64 seats it made 22 such queries, which outlasts the deadlines of `sealed read` and `sealed settle`. The TypeScript client did the same.

**Cause.** The reader asked for the missing key shares for as long as any dealer answered, though the vault would have served it at once.

**Fix.** In Go and in TypeScript, a reader that has yet to try the vault leaves the key shares once a threshold has answered and a query to all the rest has come back short. If the trade is of the last epoch and the new committee has not started, it goes back to the key shares and waits for everyone.

**Tests.** `TestLiarsCannotEachCostAReadThreeSeconds` on simulated nodes, which without the fix printed `the read took 17.866s`. `TestTwentyOneLiarsCannotOutlastAReadsDeadline` and `TestTypeScriptLiarsCannotOutlastARead`, which both printed `the read waited for 22 queries of 3 s each`. `TestAReaderThatLeftTheKeySharesComesBackIfTheVaultIsSilent` guards the way back, in Go.

**Cost.** Some reads take the vault where patience would have brought key shares, which costs each dealer one more multiplication. A reader that insists on key shares, or has only the ex-dealers to ask, can still be held up in this way.

**Attempts to break it.** An independent review looked, by reading only, for a read that key shares would serve and the vault would not. Within the model there is only the case that the fix goes back for. A response that the gateway cuts short for its size also sends a reader to the vault, which costs it only time.
