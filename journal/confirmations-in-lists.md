# After a handover, each read cost 44 to 66 calls to dealers

This is a cost, and no fault. The change below only gained speed, and [broke rolling upgrades](bugs/264-old-dealers-refused-lists-with-confirmations.md). It was taken out with its tests, and is kept as [a patch](prototypes/confirmations-in-lists.patch).

**Found by.** Laying the gateways' counts of calls beside the median, second by second, in [the grid's `two_handovers`](after-a-handover.md#reads).

**How it showed.** The median stayed near 0.6 s for 25 s after a closing, against 0.33 s before it.

**Cause.** After a closing nearly every read is of an earlier epoch. Each had its block confirmed by 22 dealers, and for 15 s also asked 22 ex-dealers, or more once those had left. Neither kind of query went in a list.

**Fix.** Confirmations go in lists. A single trade is read from the sitting dealers first, in lists too.

**Tests.** `TestAcrossHandovers`, `TestOldReadsHaveShortListsOfTheirOwn`, `TestDealersConfirmOnlyTheirOwnBlocks`.
