# 295. `Binds` gave the opposite of settlement's verdict after a change of key

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A program kept two drafts and had its key replaced. The trade that was saved in time was said to bind nobody, and the late one to bind.

**Cause.** `Binds` took the member's present key for the author, and the caller's address for the counterparty.

**Fix.** The author is found among all the member's keys by the commitment's tag. The counterparty is the draft's. After `Lookup`, if that party has had other keys or the verdict would be void, the trade is read.

**Cost.** One read in those cases.

**Tests.** `TestBindsGoesByTheKeysThatATradeNames`.
