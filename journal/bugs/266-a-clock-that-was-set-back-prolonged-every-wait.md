# 266. A clock that was set back prolonged a gateway's waits

**Status: fixed.**

**Found by.** An independent tester, a model, who ran a gateway nine minutes fast and then mended its clock.

**How it showed.** Saving resumed 15 s after the next outage, and not 2 s. The idle gateway served 32 look-ups a second, where it had served 8,000. A throttle of 40 s still held after 250 s. And the gateway no longer offered its last block to dealers that had missed the seal, so f + 1 honest ones could not serve its trades.

**Cause.** Times that atomics hold were Unix nanoseconds, which drops Go's monotonic reading. There were eight such fields in the gateway, and one in the Go SDK.

**Fix.** All nine go through package `monotonic`. The beat stays on the wall clock, since gateways align by it, and it keeps no instant for longer than one period.

**Test.** `TestSettingTheClockBackProlongsNoWait`.
