# 299. A saved trade with a damaged slip was called malformed

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** One flipped bit gave 400 and `failed`, and `DELETE` gave 204.

**Cause.** Damage had the code of a wrong request.

**Fix.** It has the code `damaged`, which is never final. Such an entry cannot be withdrawn, nor can one whose own file is damaged. `member recover --from 1` finds the trade by its mark. The first fix kept the entry queued, which held up new trades, and would have drafted again once the slip was moved.

**Cost.** Programs that took `malformed` for damage must take `damaged`.

**Tests.** `TestADamagedSlipIsNamedAndHoldsUpNoOther`, `TestRecoveryMendsADamagedSlip`, `TestADamagedEntryIsListedAndNeverSent`.
