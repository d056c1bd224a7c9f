# 1703. TypeScript's watch was current behind a backlog

**Status: fixed.**

**Found by.** An independent tester, a model, after the same fault was fixed in Go.

**How it showed.** While the caller was busy, 1,500 trades came. Its next news said `current` with few of them.

**Cause.** The rule was written twice, and TypeScript's looked only at the position and the last pong.

**Fix.** `currency.ts` has the rule of `office/currency.go`. A burst that outlasts its time counts as a full one.

**Cost.** One ping for each backlog.

**Test.** "a watch is not current while frames wait, nor after an overrun until a pong has a time", in `watch.test.ts`.
