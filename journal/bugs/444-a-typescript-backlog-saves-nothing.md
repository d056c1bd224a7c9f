# 444. A TypeScript member with a backlog saved almost nothing

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** 1,500 `submit`s at once, with 20 s each, got one receipt or none, and left hundreds in doubt. 32 at a time got over 500.

**Cause.** Nothing bounded the calls under way. They share one thread, so all advanced together and timed out together.

**Fix.** 32 calls of each kind run, and the rest wait unsigned. A free place goes to the oldest call that has time to finish, or else to the newest: in a backlog that lasts, the oldest is always about to time out.

A second tester broke the first form: 32 reads that waited for an archive held up every other read. So while the thread is idle, a call that is overdue gives its place to the newest, ten times a second.

**Cost.** In an outage ten more calls begin each second, and those then go on together.

**Tests.** `turns.test.ts`, and "a backlog of trades waits unsigned" in `deadline.test.ts`.
