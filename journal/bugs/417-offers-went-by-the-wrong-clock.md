# 417. Offers went by the wrong clock

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A maker's fast clock kept an offer of 5 s open for a year. After the dealers' clocks had run an hour ahead, every new deal was `expired`.

**Cause.** The expiry counted from the maker's clock, and is judged by the ledger's.

**Fix.** It counts from `Member.Now`, which is the time of a new block. A clock that every gateway refuses signs nothing.

**Cost.** A proof of the tip for each offer, and an empty block on an idle ledger. With no answer in 2 s the maker's clock is all there is, since an offer needs no network.

**Tests.** `TestAnOfferCountsFromTheLedgersTime`.
