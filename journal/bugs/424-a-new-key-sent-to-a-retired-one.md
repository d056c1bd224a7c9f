# 424. A key that awaited its decree could send to a retired one

**Status: fixed.**

**Found by.** An independent reviewer, a model, by reading.

**How it showed.** An author that was not admitted yet sent a trade to an address that it knew to be retired.

**Cause.** `Roster.Parties` gives only the first refusal.

**Fix.** The counterparty is judged by itself too.

**Cost.** None.

**Tests.** `TestAnAuthorThatIsNotAdmittedEncryptsNothingToARetiredKey`.
