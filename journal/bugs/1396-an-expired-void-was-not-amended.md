# 1396. A member whose own void's proof had expired was not told that the other half had returned

**Status: fixed.**

**Found by.** It was what [979](979-a-returned-void-told-one-party.md) had left, by reading.

**How it showed.** The other half of a void returned from a write-off, which ended the deal. A member that connected after the proof of its own half had expired heard nothing, so the deal seemed to stand.

**Cause.** The office counted the member's own half only among the trades that another office might have lacked, and it drops those with their proofs. A listing's gap never had it.

**Fix.** The half is part of the gap itself. A listing names it, and so does a watch, which reads it through a gateway if its caller allows that.

**Test.** `TestAWatchLearnsThatAVoidIsWholeWhenItsOtherHalfReturns`.
