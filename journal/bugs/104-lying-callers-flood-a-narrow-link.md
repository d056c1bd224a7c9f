# 104. Lying callers can flood the narrow link of a node with a stale tip

**Status: open.**

**How it showed.** A review of the fix for bug 4 found it by reading, and counted the questions in a model. It was not run on a real link. While its tip is stale and no block comes in, a node asks up to eight callers a second. A lying node can answer with 64 KiB of status and 120 KiB of false proof, which is 1.5 MB/s in all, or 190 KB/s while blocks come in. That is a quarter of the 45 Mbit/s that a node needs at the peak, and six times a link of 250 KB/s. No trade is at risk.

**Cause.** These questions do not go through the fetcher, so its window does not bound them, against F1.

**Fix.** None was attempted. A budget of bytes that suits a narrow link would let the same liars slow a winner's search for its committee on every link, and saving can wait for that search. Putting the questions under the fetcher's window is the likely cure. The fix for bug 4 stays, because that bug stopped the ledger.

**Tests.** `TestLyingCallersCannotFloodANarrowLink` is expected to fail, with `liars may send`. It multiplies the lookout's questions by the largest replies that a node takes.

**Cost.** None.

**Attempts to break it.** There is no fix to break.
