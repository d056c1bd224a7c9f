# What a gateway's "no" is worth

## The problem

A receipt proves itself, and so does a rebuilt trade. A refusal proves nothing, and any gateway may lie. Yet the caller acts on the error: it fixes its clock and tries again, or gives a trade up.

The [check on separate machines](earlier-checks.md) found the mild form. While all nodes were frozen, a read timed out as `throttled`, which blames the member, on the word of one liar.
We mended that line (9db3830). Reading the mend, we asked where else one gateway could choose the error, and found worse.

- **A double trade.** If every gateway refused a save, say with `unauthenticated`, the SDK reported a plain failure. But each had seen the split, and a liar among them could save it all the same.
  A caller that set its clock and submitted again had then traded twice.
- **A denial by one.** While the honest gateways refused the member's token, a liar's `unknown_id`, or its word that a stream had ended, was the only answer to the question, and was believed.

## The options

None of these is a matter of speed, so there are no figures, and only the last of each pair was built (af9899d, in Go and TypeScript).

| Question | Option | Why, or why not |
|---|---|---|
| When has a save surely failed? | When every gateway refuses it | A gateway can refuse and save. This was the bug. |
| | Never, once a draft exists | Every error of `Save` is a `PendingError` with the draft, and saving a draft again is safe. The cause is still inside it. |
| Who may refuse a member? | Any gateway, if the others are out of reach | An outage then hands the error to the liar. |
| | Only all of them | Otherwise the call ends at its deadline as `unavailable`, and quotes each. |
| Who may deny a trade? | Any that answers the question | See above. |
| | No fewer than refuse the member | With three gateways or more, one liar is then outnumbered. An outbox that has seen a receipt accepts no denial while any gateway is out of reach. |

`TestAGatewayMaySaveWhatItRefuses`, `TestOneGatewayCannotChooseACallsCode` and `TestOneGatewayCannotDenyAnOutboxItsSavedTrade` hold these.

## What is left

A lone gateway is still believed about `unknown_id`, or about the last block, when no other can answer or the only other refuses the member. Refusing to believe it would let one dead gateway stop every such answer.
The [threat model](../docs/threat-model.md#limits-that-remain) says so. A proof of absence would end the matter: 43 dealers' signatures on "not saved by block h". We did not build it.

## Wrong guesses

- A test asserted that a save refused by all is *not* pending. It pinned the bug.
- We took the first finding for a cosmetic one.
