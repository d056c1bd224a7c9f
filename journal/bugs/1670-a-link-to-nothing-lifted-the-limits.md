# 1670. A `limits.toml` that led nowhere lifted the owner's limits

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** The file was a link into a volume that had gone. The agent went by the defaults, and sold 9,000 Wh where 1,000 were allowed. A second tester got the same from a file that a failed copy had left empty.

**Cause.** Opening a broken link fails just as opening no file does. `office.toml` had the same mistake.

**Fix.** `isAbsent` looks at the name itself, so such a link is `bad_config`. So is a file of no bytes. One that is cut at the end of a line cannot be told from one that gives fewer settings.

**Test.** `TestLimitsThatLeadNowhereAreNotTheDefaults`, and `TestABadFileOfLimitsIsRefusedByName`.
