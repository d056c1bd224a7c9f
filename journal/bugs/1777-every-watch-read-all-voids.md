# 1777. After a bulk void, every watch that caught up read all the voids

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** 5,000 deals were voided, and 4,000 members who were no party to them connected with older cursors. Each cost the office 190 ms of CPU, and at most 1,100 caught up.

**Cause.** Each page read and linked every member's voids in its range.

**Fix.** The office works them out once for each run of positions, and keeps them. That came with [a deal's standing](../a-deals-standing.md).

**Cost.** Memory for those that it keeps, which is bounded.

**Test.** None holds this cost. On real processes the same 4,000 watches caught up in 6 s, at 1 ms each, in one run.
