# 141. The outbox waited for a file's lock beyond any timeout

**Status: fixed.**

**Found by.** A reader of the code. A test then confirmed it.

**How it showed.** While another holder kept the lock on a trade's slip, as a stopped process would, the outbox's `Submit` saved the trade and then waited for as long as the lock was held. So `sealed submit --ref` would print no receipt, whatever its `--timeout`. `Forget` waited too. Nothing was lost.

**Cause.** The wait was a system call that cannot be cancelled.

**Fix.** The lock is tried every 5 ms, until the call's context or the member's timeout ends. A saved trade's receipt is then returned, and its draft stays in the slip until a later retry or `Flush`. The TypeScript client has no outbox.

**Tests.** Without the fix, `TestALockedSlipDoesNotOutlastTheTimeout` printed `a call waited for the lock beyond its timeout`. The version for systems other than Unix was only compiled.

**Cost.** A call that finds the lock taken may wait 5 ms longer.

**Attempts to break it.** An independent tester held the lock on a slip in doubt, on real processes. `sealed submit --ref` printed the receipt at its timeout, or at once when interrupted, and a later retry gave the same trade. Another reference was not held up. Eight processes at a time on each of ten references saved ten trades. The new test passed 40 times, and 10 times with the race detector. One thing was left: `Flush` can spend its caller's whole context on that lock. The example controller shares one context between `Flush` and its sale, so the sale then failed with `unavailable`, and was not saved.

**Second fix.** The receipt of a trade that binds waits at most 2 s for its slip's lock, in `Flush` and in `Submit`. Its draft then stays until a later call. A trade that binds nobody still waits for the whole timeout, because its reference can pass to a new draft for as long as the old draft is in the slip. Without this fix, `TestFlushDoesNotSpendItsCallersTimeOnALockedSlip` printed `the trade after Flush: unavailable`. In the tester's script, run once, the controller now makes its sale in 3 s.

An independent tester found no way to make a reference two trades, or to lose one. On real processes, three `sealed submit` at a time, twice over, worked on each of 312 references of one profile. Meanwhile 291 slips were locked with their drafts for 2 to 14 s, 336 processes were killed, the gateway was paused, and the parties' keys were replaced 13 times. Each of 309 references had exactly one trade that binds, and all its receipts named that one. The other three had none, and their callers were told so. No draft was left after a last retry. `Flush` and `Forget` were not in that run.
