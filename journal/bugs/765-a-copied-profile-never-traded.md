# 765. A profile from the factory never traded, and its agent went on saying 202

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A new profile was copied to its controller, beside a ledger of 21,000 trades. Every order stayed queued with `bad_config`.

**Cause.** The outbox took itself for a restored one, and asked for `member recover`. The agent answered 202 after any error that was not final.

**Fix.** A copy needs no recovery. After an error that only a person can mend, the agent answers with that error.

**Tests.** `TestAProfileMadeBeforeItsAdmissionTradesOnceItIsAdmitted` and `TestACallerDoesNotWaitForAProfileThatMustBeMended`.
