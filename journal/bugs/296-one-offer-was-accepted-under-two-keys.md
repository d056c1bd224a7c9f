# 296. One offer was accepted with 200 under two keys

**Status: fixed.**

**Found by.** An independent tester, a model, on real processes.

**How it showed.** A second `POST /v1/deals` that came before the first was saved got 200 too, so a controller booked two purchases.

**Cause.** Only a saved offer was refused. `deal.Accept` also asked before it submitted.

**Fix.** The agent records which key accepts each offer. Of SDK calls that overlap, the one that drops the draft is the first. Two can still both succeed if the slip cannot be rewritten, or if one is the agent's and one the command's. The ledger has one deal in every case.

**Cost.** One more synced file for each acceptance.

**Tests.** `TestAnAgentAcceptsAnOfferUnderOneKey`, `TestOfCallsThatOverlapOneIsTheFirst`.
