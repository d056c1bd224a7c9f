# 1684. An acceptance that was refused or withdrawn used up the limit

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes of 0.4.0.

**How it showed.** An offer under a retired key got `bad_offer`, and the new offer then got `over_limit` for 30 days.

**Cause.** An acceptance counted until its offer lapsed, whatever had become of it.

**Fix.** A commitment names the outbox's entries that may hold its acceptance. When it is in a new deal's way, none of them waits, and the office has no such deal as the ledger ends now, it counts no longer. `sealed deal accept` leaves a note of its refusal. See [the entry on limits](../a-controllers-limits.md#the-count-is-computed).

**Cost.** The release needs an office, as that of a lapsed offer does. A record of 0.4.0 names no entry, and counts until its offer lapses.

**Test.** `TestAnAcceptanceIsAbandonedOnlyIfNothingCanSaveIt`, and the scene "refused acceptance" of `TestAControllerNeedsOnlyTheAgent`.
