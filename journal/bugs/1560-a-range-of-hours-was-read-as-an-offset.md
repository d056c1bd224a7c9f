# 1560. A range of hours was read as an offset

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** `2027-06-01 13:00-14:00` was read as 13:00 at UTC−14:00, so a night's zero landed on a midday deal, which was lowered to nothing with exit 0.

**Cause.** Any digits passed for an offset.

**Fix.** An offset must be one that some zone has. One that could also end a range must agree with `--zone`, or some row must be impossible as a range.

**Cost.** A time with no seconds and a western offset is refused beside a `--zone` that has another offset.

**Test.** `TestASlipGivesTheTruthOrARefusal`, under "ranges of times".
