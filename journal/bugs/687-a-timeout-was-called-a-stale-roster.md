# 687. A `Save` that ran out of time said `stale_roster`

**Status: fixed.**

**Found by.** The independent check of the promises, run by a model, on real processes.

**How it showed.** While rosters changed and one gateway was cut off, 5 calls reached their deadline of 10 s during the download of a roster that two gateways had. They ended as `stale_roster`, with the advice to apply the proposal again. Each repeat took under a second.

**Cause.** `Save` [now needs the roster in force](317-save-encrypts-to-a-retired-key.md), and passed on the code of `RosterFor`. In e4252846 its timeout was always `unavailable`, which callers repeat.

**Fix.** It is again, with the download's state in the message. `Resolve` and the calls that use it say `stale_roster`, as they always have, and the table of codes now says to repeat the call.

**Cost.** If no gateway has the roster, only the message of `Save` says so. Why those downloads took so long was not looked into.

**Test.** `TestASaveWhoseTimeEndsWhileItFetchesTheRosterIsUnavailable`. On processes it was rerun with a gateway that lacks the roster, and not under the check's load.
