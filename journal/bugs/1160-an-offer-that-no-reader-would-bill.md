# 1160. An offer could be accepted with no error, and then be refused by every reader

**Status: fixed.**

**Found by.** A test that has the Go and the TypeScript judges rule on the same altered bodies. TypeScript followed the specification, and called a body valid that Go called `bad_terms`.

**How it showed.** An offer had an extension whose key was 2⁶³ or more. `ParseOffer` passed it, and so would `Accept`, which says that an offer has taken effect. The verdict on its trade was `bad_terms`, so the office would bill nothing.
A buyer could so have had power delivered for a deal that did not exist.

**Cause.** Terms are written through a map, whose keys have 64 bits, and are read into a struct, for which the CBOR library refuses a key that does not fit a signed integer. The specification gave no upper limit.

**Fix.** Such terms are not valid when they are written either, so the offer is `bad_offer`. No verdict changes. The specification and TypeScript have the limit.

**Tests.** `TestNoOfferHasAnExtensionThatReadersRefuse` and `TestTypeScriptJudgesAlteredBodiesAsGoDoes`.
