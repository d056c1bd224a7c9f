# 1392. A maker with a fast clock could have one offer billed on two ledgers

**Status: fixed.**

**Found by.** It was what [1200](1200-an-offer-was-billed-on-two-ledgers.md) had left.

**How it showed.** A ledger that follows a lost one signed an offer under any key that was dated over ten minutes after the old one's end. A maker whose clock was a day fast had made such keys on the old ledger, so its repeat was a second deal.

**Cause.** An order's key is held against a block's time before it is saved. An offer's key is not, since signing makes no call.

| Option | Verdict |
|---|---|
| Prove the ledger's time before the first offer of each process | It is sound only if an offer is refused when the ledger is out of reach. Every command would make a call, on every ledger, for a case that follows only a disaster. |
| Have the taker refuse an offer whose key lies ahead | The offer does not show its key's time, so its format would change. |
| Have the maker note when it moved, by its own clock | That fails once the clock has been set right, or the profile is restored. |
| Require the new ledger's mark in an offer's key (chosen) | It rests on no clock, and costs a ledger with no predecessor nothing. |

**Fix.** Both SDKs refuse an offer whose key lacks the mark, as `lost_key`. Their members' new keys had it already, and `sealed key` gained `--profile`.

**What it costs.** After a salvage, a controller that writes its own dated keys makes no offer until it adds the mark. Its other orders and its acceptances work at once.

**Tests.** `TestAKeyThatThePredecessorMayHaveSavedIsRefused`, TypeScript's `predecessor.test.ts`, and the drill.
