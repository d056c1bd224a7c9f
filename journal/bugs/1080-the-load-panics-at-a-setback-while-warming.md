# 1080. The lab's load panics at a setback while its clients warm

**Status: fixed.**

**Found by.** A run of `deals` with 4,000 real clients on a crowded machine.

**How it shows.** `sealed-lab run` ends with a nil pointer in `Recorder.Setback`, before the load has begun.

**Cause.** A client warms by fetching a header in the way that a save does, so a gateway's refusal counts as a setback. The record of setbacks is made only when the run begins.

**Fix.** Setbacks from before the run are not recorded.

**Tests.** `TestASetbackBeforeTheRunIsNotRecorded`.
