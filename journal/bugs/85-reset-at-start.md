# 85. A stranger's reset panicked the handler of a gateway that was starting

**Status: fixed.**

**Found by.** An independent review of races and hangs, at 1724c7b.

**How it showed.** A review held open the moment in which a gateway seats its first committee, and posted a reset with no token and no valid signature. The handler panicked. The server recovered, so the caller got `internal` and the log a stack trace.

**Cause.** The first committee sits a moment before its block is kept, and `postReset` took the one as proof of the other.

**Fix.** It answers `unavailable` while there is no block. The gateway's other uses of its last block either check for one, or come after a wait for one.

**Tests.** `TestAStrangersResetPanicsNoGatewayThatIsStarting`. Without the fix it printed `while the first committee was being seated: internal`.

**Cost.** None.

**Attempts to break it.** An independent review read the fix, and found no way round it.
