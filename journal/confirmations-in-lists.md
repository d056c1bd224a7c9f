# After a handover, each read cost 44 to 66 calls to dealers

This is a cost, and no fault. The change below only gained speed, and [broke rolling upgrades](bugs/264-old-dealers-refused-lists-with-confirmations.md). It was taken out with its tests, and is kept as [a patch](prototypes/confirmations-in-lists.patch). Half of it [came back with version 4](#in-version-4).

**Found by.** Laying the gateways' counts of calls beside the median, second by second, in [the grid's `two_handovers`](after-a-handover.md#reads).

**How it showed.** The median stayed near 0.6 s for 25 s after a closing, against 0.33 s before it.

**Cause.** After a closing nearly every read is of an earlier epoch. Each had its block confirmed by 22 dealers, and for 15 s also asked 22 ex-dealers, or more once those had left. Neither kind of query went in a list.

**Fix.** Confirmations go in lists. A single trade is read from the sitting dealers first, in lists too.

**Tests.** `TestAcrossHandovers`, `TestOldReadsHaveShortListsOfTheirOwn`, `TestDealersConfirmOnlyTheirOwnBlocks`.

## In version 4

A read of an earlier epoch cost all 64 dealers 5.9 ms, against 1.8 in the sitting one, and the aim was 2.5. No earlier build sits in an epoch of version 4, so confirmations go in lists there.
With that, a dealer remembers the hashes of confirmed headers, multiplies once for a confirmation's one key, and makes a list's vault shares side by side. These four were measured only together.

Real processes with 16 dealers answered 600 reads a second, spread over 6,000 trades, on six shared cores with IFMA. The builds ran in turn, twice each. A read takes 6 answers there, and 22 at 64 seats.

| µs in all dealers, less their idle CPU | Before | After |
|---|---|---|
| A trade of the sitting epoch | 568, 529 | 571, 460 |
| Of an earlier one | 1,576, 1,497, 1,600, 1,586 | 626, 634, 642, 614 |
| That at 64 seats, by arithmetic | 5,700 | 2,300 |

| Not built | Why |
|---|---|
| Single trades go to the vault first, even just after a closing | Ex-dealers' single answers were 7% of dealers' CPU in a profile of the grid. But it moves that work to the new dealers in their busiest seconds, and changes both clients |
| The vault's query carries the header's hash, and so confirms it | It would save a round trip, and a tenth at most of what is left. It needs a new query in both clients |
