# 82. TypeScript never freed calls that share a signal

**Status: fixed.**

**Found by.** An independent review of a member's own machine, at 1724c7b.

**How it showed.** A review gave every call the one `AbortSignal` that ends the program. Calls that had ended kept their drafts and splits for as long as the signal lived.

**Cause.** `Failover.run` left the removal of its listener to the option `signal`, which Node 20 forgets when calls overlap during a full collection.

**Fix.** It removes the listener itself.

**Tests.** Without the fix, `TestTypeScriptLetsGoOfCallsThatHaveEnded` printed "40 calls have ended, and 30 of them are still held by the signal", on real processes.

**Cost.** None.

**Attempts to break it.** An independent review read every way out of `Failover.run`, and each removes the listener. It reran the test, and mounted no new attack.
