# 761. An offer was billed twice after a lost file and a new key

**Status: fixed.**

**Found by.** An independent reviewer, a model, on real processes.

**How it showed.** The maker lost `agent/keys`, replaced its key and repeated a request that gave `expires`. Its statement showed 2,000 Wh in place of 1,000.

**Cause.** The nonce hashed the member's seed.

**Fix.** It hashes the ledger, the maker's name and the key. An offer whose file is lost still gets another nonce across the change of builds.

**Tests.** `TestAnOfferUnderAKeyIsOneDealAfterItsMakersKeyIsReplaced`.
