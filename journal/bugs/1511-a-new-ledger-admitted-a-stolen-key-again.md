# 1511. A new ledger admitted a stolen key again

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A member was removed for a stolen key. The next ledger admitted the same key with no warning, and the thief read that member's next trade.

**Cause.** The first roster took only the cards in force.

**Fix.** It takes the retired ones too, as retired by roster 1, so that they never hold. A name's last card keeps the name, and its earlier ones get names such as `retired-1`. [What salvage knows](../what-salvage-knows.md) has the alternatives.

**Cost.** The first roster is as long as the old one. Its digest differs from the one that 0.4.0 works out if any card was retired, so all holders must sign that one proposal with the same release. The format is unchanged.

**Test.** `TestRetiredKeysAndNamesCarryOverToANewLedger`.
