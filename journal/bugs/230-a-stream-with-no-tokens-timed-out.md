# 230. With too few dealers, a stream whose member had no tokens ran into its timeout

**Status: fixed.**

**Found by.** The promise check, at eb1716c4, with 16 dealers and seed 1799419356, in the scene `changing-nodes`.

**How it showed.** With 6 dealers left, `Find` gave every trade, and ended after 30 s as `unavailable`. P39 promises `unconfirmed`. The member's trades were being shed, so its budget was empty.

**Cause.** The dealers that were left had probably voted for a block which they could not seal. A gateway then waited 3 s for them in each proof of the tip, and a call waited for two proofs.
With no hedges, asking three gateways took 24 s. But after 15 s the stream took its link to have stalled, and began again. The record lacks the attempts, so this rests on a test with the same symptom.

The first guess was a fallback that had been declined, and was never dialled again for want of a token. A test showed that fault too, but it ends as `overloaded`, so it was not the one in the record.

**Fix.** A proof fails as soon as too few dealers are left to answer it. A page that lacks only a proof does not count as a stall. Once a gateway has refused a call, dialling one that declined it is free, in both SDKs.

**What remains.** Dealers that hang, and whose links have not yet been given up, still cost 6 s at each gateway in turn. With no tokens and over three gateways, that can outlast a timeout of 30 s.

**Tests.** `TestAProofOfTheTipFailsAtOnceWithTooFewDealers`, `TestAStreamWithNoTokensEndsAsUnconfirmed` and `TestADeclinedFallbackDoesNotHoldUpARefusal` each failed without their part. TypeScript's part has no test of its own.
