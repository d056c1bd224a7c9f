# 537. `replace-node` let one operator in under a second name

**Status: fixed.**

**Found by.** An independent tester, a model, by reading.

**How it showed.** One operator key could so pass the limit on its seats.

**Cause.** Only `add-node` compared the keys.

**Fix.** `propose replace-node` does too. Blocks are judged as before, so old ones replay.

**Tests.** `TestAnHeirBringsInNoOperatorUnderASecondName`.

**Cost.** An operator cannot change its name by a replacement and keep its key.
