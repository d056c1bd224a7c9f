# 343. `issue-grant --to 0` had no end

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it shows.** A script computed 0, and the holder read every later trade.

**Cause.** The flag's zero value stood for no flag.

**Fix.** The command refuses 0.

**Test.** The transcript `extended.txt`.
