# 1521. A member that returned to a new ledger could not accept a deal

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member was removed on the old ledger, and admitted on the new one with a fresh profile. Its acceptances and dated keys failed as `lost_key`.

**Cause.** The fix of 1511 lists retired cards in the first roster. Both clients took such a card for one that had held on this ledger, and whose slots they must ask.

**Fix.** `Roster.CardsBefore` and TypeScript's `cardsOf` leave out a card that roster 1 retires.

**Cost.** None.

**Test.** `TestRetiredKeysAndNamesCarryOverToANewLedger`, and "a card that the first roster retires is none of its name's cards" in TypeScript.
