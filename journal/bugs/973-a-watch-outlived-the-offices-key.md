# 973. A watch outlived the office's key

**Status: fixed.**

**Found by.** A tester, a model, who had not written the code, by reading.

**How it showed.** A thief of the office's key could keep every watch that it had after the key was replaced, and tell makers that accepted offers had lapsed.

**Cause.** Each call proves the office's key, and a watch is one call that never ends.

**Fix.** A watch proves the key again as soon as the member has a roster that retires it, and in any case after a random time of 30 to 60 minutes. It does so before it believes the next frame.

**Cost.** About 32 proofs of the tip a day for each member, which is 75 a second among 200,000. The thief keeps an idle member for up to an hour.

**Tests.** `TestAWatchLeavesAnOfficeWhoseKeyIsReplaced`. No test waits for the hour.
