# 1605. An upgraded office billed a deal that was void

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** Under 0.3.0 a void was cut short, both parties were removed, and the deal was voided again. After the upgrade, the removed buyer's own statement had 20,000 Wh, and that of all members had none. In a second case a deal was cancelled and then voided by one trade. Under a closing that left out the cancellation, the upgraded office billed 5,000 Wh and a new one nothing.

**Cause.** Version 2 recorded only the first trade that ended a deal. The migration guessed that no later void took effect alone.

**Fix.** A void that was sent to neither party is marked as alone at once, since it can be valid in no other way. Every other late void is a doubt, which the roster or the ledger settles. Tables of version 3 get the same treatment, once. See [doubts, and totals that are made anew](../doubts-of-a-migration.md).

**Cost.** One scan of `changes` at the first start. If a party to a voided deal has ever left, a closing that leaves out earlier trades waits until that void has been read again.

**Test.** `TestOfficesOfEveryPastAgreeWithTheRules`, and `TestTheVoidsOfMembersWhoNeverLeftNeedNoArchiveAfterAnUpgrade`.
