# 1694. Refused acceptances still used up the limit

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes, before the release of 0.4.1.

**How it showed.** The command's acceptance timed out in an outage, and its repeat got `bad_offer`. A sound offer then got `over_limit` with an empty outbox. So it did once the agent had refused one offer under 17 keys.

**Cause.** Each run of the command made a random ticket, which counted until that same run reported a refusal. And past 16 keys a commitment lost its tickets, which made it count like an offer.

**Fix.** The command's note names its entry in the outbox, as the agent's do, and the command holds a lock on a file while it runs. So no refusal is reported any more. Past 16 keys an acceptance counts while the outbox has any entry that may be one of them.

**Cost.** The command makes and removes one empty file. On a system with no such locks, the acceptance of a command that was killed counts until its offer lapses.

**Test.** `TestAnAcceptanceIsAbandonedOnlyIfNothingCanSaveIt`.
