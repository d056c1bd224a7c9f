# 444. A TypeScript member with a backlog saved almost nothing

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** 1,500 `submit`s at once, with 20 s each, got one receipt or none, and left hundreds in doubt. 32 at a time got over 500.

**Cause.** Nothing bounded the calls under way. They share one thread, so all advanced together and timed out together.

**Fix.** 32 calls of each kind run, and the rest wait unsigned. A free place goes to the oldest call that has time to finish, or else to the newest: in a backlog that lasts, the oldest is always about to time out.

**Cost.** On a ledger that takes 4 s, one member saves at most 8 trades a second.

**Tests.** `turns.test.ts`, and "a backlog of trades waits unsigned" in `deadline.test.ts`.
