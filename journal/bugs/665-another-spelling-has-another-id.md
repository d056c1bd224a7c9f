# 665. Another spelling of a reference has another ID

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A disk image was restored on a busy ledger, and not recovered. A retry of `order-17` was spelled with a carriage return, and made a second trade.

**Cause.** A trade is stored under [the text that its caller gave](410-a-reference-was-missed-by-its-spelling.md), and its ID hashes that text. Other spellings are found only among slips, which the image had lost.

**Weighed, and not built.** Storing each new trade under its bare spelling would give all one ID. But e4252846 in the same folder, and a program that passes the text to the SDK, look only under the text as given, and would double exact retries. Looking up the IDs of all spellings takes 48 or more proofs for each order. `member recover` cures it.

**Fix.** With [order keys](../../docs/spec/order-keys.md), a typed key is taken in its one bare spelling, and any other key must be bare already.

**Tests.** `TestEverySpellingOfATypedKeyHasOneTrade`.
