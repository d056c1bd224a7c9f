# 407. A clock that was put right during a pass ended the scrub

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** No further pass began in twelve periods.

**Cause.** The next pass counted from a time in the future, which only a start checked for.

**Fix.** A pass that is dated ahead is followed by another at once.

**Tests.** `TestAClockThatIsPutBackDuringAPassDoesNotEndTheScrub`.

**Cost.** One more pass.
