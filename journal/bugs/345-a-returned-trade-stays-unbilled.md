# 345. A written-off trade that returned stayed out of the bills

**Status: fixed.**

**Found by.** Known since the office was built. A tester, a model, showed it on real processes.

**How it shows.** A fresh `settle` had the deal, and the statement never did.

**Cause.** The office read each position once.

**Fix.** It asks again before a statement, at most once in 5 s, and otherwise every 10 minutes. A trade that returns takes its place, so the tables become those of a ledger that lost none. On real processes the deal was billed 4.5 s after it could be read.

A tester then showed that this had made a new wrong bill: a trade that returned during a slow statement was in neither its lines nor its count of lost trades. Such an answer now fails (`TestAStatementBesideAReturnFails`).

**Cost.** While trades are written off, a statement may wait 3 s more. A statement `--as-of` a later position gains the trade ([353](353-a-return-changes-what-was-closed.md)).

**Test.** `TestTradesThatReturnLeaveTheTablesOfALedgerThatLostNone`.
