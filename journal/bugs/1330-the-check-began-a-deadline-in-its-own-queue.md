# 1330. The promise check began a call's deadline in its own queue

**Status: fixed.**

**Found by.** [A run of the check](../check-before-the-last.md) at 16 dealers, on too few cores.

**How it showed.** After a blackout the check reported against P19 that a save had not returned by its deadline. In the stacks that it kept, 206 saves had not yet been made. They were waiting for the lock of the check's own record, among over 2,700 goroutines. Another run reported three more calls. None of the four members had a call under way that had begun 10 s before its report.

**Cause.** The check started a call's deadline and its watchdog, and then took that lock, only to read the name of the scene. So a call could spend its whole deadline before the SDK saw it. [Bug 113](113-the-check-timed-its-own-record.md) was the same wait at a call's other end.

**Fix.** The scene's name is read without the lock. The deadline and the watchdog's limit are as they were, and the system is unchanged.

**Test.** `TestACallBeginsWhileTheRecordIsBeingWritten`, which `make test-promises` runs.

**Second reader.** A model that did not write the change found the rule as strict as before. The deadline, the watchdog and its wait for slack are untouched, and still start before the call.
An event's start is still read just before its call, and no longer after a wait, so no measured delay got shorter. The judge reads an event's scene only to choose the name under which it reports a rule.
