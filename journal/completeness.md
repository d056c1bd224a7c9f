# Proving that there is nothing more

## The problem

Independent reviews of 55a26c1 made an honest reader stop short or skip, with no error, in five ways. These figures are theirs.

| Attack | What was believed | Result |
|---|---|---|
| 22 standbys name block 1 as the newest | The first 22 nodes to answer, of 600 | A gateway was `ready` at block 4,619 of 12,960,010, and `Settle` gave nothing |
| A gateway says "no later block" while the client downloads committees from the honest one | A gateway's word, after a timer of 2 s | 0 of 5 trades, and `unknown_id` for a saved one |
| A gateway relays 21 liars and one dealer that lacks a grant | 22 refusals, and a gateway's word for the tip | A chosen batch was passed over |
| No attacker: grants are issued while a stream follows | The last refusal of a run | 1 and 5, of 1, 2, 3 and 5 |
| One bad bit on every node hides the last blocks | Honest nodes' word that they had caught up | 7 of 20 trades |

With no liar, a gateway on a ledger one year old also downloaded 121 GB, to learn 454 MB of successions.

## The end of the ledger

| Option | Outcome |
|---|---|
| Let verified progress renew the timer, and refuse an end below a known header (the review's lead) | Not built. It still tells a slow link from a liar by time, and believes the gateways if all lie. The second half is kept, as a check on the dealers. |
| Judge by the last block's time | An idle ledger makes no blocks. Empty blocks would grow every node's history, and would make a clock part of safety. |
| Count the unsigned heights of 43 dealers, over links that their identity keys authenticate | A member cannot check it through a gateway, and ex-dealers keep their identity keys for ever. |
| 22 signed answers | One is honest, but it may be the one that is cut off. |
| 43 answers to the asker's challenge, under voting keys | Kept. [The specification](../docs/spec/attestation.md) has the argument. |

Anyone may ask a dealer for a signature. We first meant to limit strangers' rate, but a flood would then use the limit up and blind `sealed status`. Batching challenges under one
Merkle root, as Roughtime does, bounds the work and refuses nobody: 2,000 askers in a second cost at most 51 signatures. A gateway uses the same code for its members.
A stream that does not follow asks for its end, and any stream asks once before it first passes over a position. Settlement that follows with a grant for everything never asks, so the path of a trade is unchanged.

## Passing over a position

| Option | Outcome |
|---|---|
| 43 refusals for each position (the review's lead) | Not built. It asks 43 dealers about every trade that a narrow grant leaves out, and each refusal is out of date at the next decree. |
| Add up the decrees of the blocks that the stream reads | A stream that starts late would have to read the whole ledger first. |
| Take the grants from the registry whose digest is in each header | Kept. Dealers are asked only for what is covered. A header with a new digest tells the stream to fetch the registry again. |

A gateway can still offer an old registry, so the first position is passed over only after a proof of the tip. That reverses [an earlier decision](reading.md): with 22 dealers, a grant for
positions 3 to 5 no longer gets past position 1 by itself. The stream stops with `unconfirmed` and names 3 as the place to start from, and from there it gives all three.
We considered yielding a gap and reading on. But every caller's bookmark is its last trade, so one that ignored the gap would lose those positions for good.

The old test of settlement demanded the silent passing over, and a clean end without a quorum. `TestSettleEndsAndPassesOverOnlyOnProof` replaces it. It demands the same trades under the same faults, demands
`unconfirmed` where there is no proof, and adds a bare quorum beside liars. `TestSettleDoesNotPassOverAGrantThatDealersMissed` now starts at its grant, for the same reason.

## What went wrong on the way

The stream fetches blocks ahead of its trades, so it reached the end, found no quorum and queued that error while earlier trades still waited for dealers. When they came back it
reported an outage that was over. `TestSettleDoesNotPassOverAGrantThatDealersMissed` caught it. The stream now asks again once its earlier work is done.

## What still rests on a gateway's word

- A stream that follows cannot tell an idle ledger from gateways that all hold blocks back. It claims nothing meanwhile.
- `unknown_member`, `unauthenticated`, `throttled` and `malformed` are said if every gateway says so. They are about the gateways' service, and not about the ledger.
- The progress bar of `settle`.

## Attacked independently

A reviewer who had not written this part attacked it, and broke three things. Each test failed before its cure.

| What broke | Cure | Test |
|---|---|---|
| A proof could be of any epoch. With 43 voting keys of any past committee, one gateway ended a stream at a block of its choice, or denied a saved trade, even for a client that knew a later committee. Blocks and receipts were already safe from this. | Go and TypeScript take a proof only from the latest committee that they know. At a handover that can cost one more try. | `TestAStreamRefusesFalseProofsOfItsEnd`, `TestLookupBelievesOnlyAProvenAbsence` |
| `settle --out` exited 0 on a file that lacked a covered trade, if the grant came between two runs. It did so even right after it had failed with `grant_extended`. | A run finds the file's gaps, and holds them against the registry of a proven tip. | `TestTranscripts/extended`, `TestResumeNoticesAGrantForWhatWasPassedOver`, `TestAFileKnowsWhichPositionsItLacks` |
| A stream asked for its end only when a gateway had no more blocks. On a busy ledger that never happens to a reader that is slower than the ledger, or more than a block's time away, so `settle` and `find` never ended. | The stream asks for the proof from its start, beside its other work. | `TestAStreamEndsOnABusyLedger` |

There were three ways to learn a file's gaps. Reading it all costs more each year. A second file can fall out of step with it, and one that is too old hides a gap.
So each line counts the trades so far. Where position and count rise alike there is no gap, and bisection finds the others. A file without gaps costs no further read, and needs no quorum to resume.

**What held.** `TestStreamsAndLookUpsSucceedBesideLiars` has f dealers stay silent or claim false tips, one gateway of two deny every trade, and a stranger flood the honest dealers with
challenges, while trades are saved and the committee changes. With 64 seats (`-attest-seats 64`), in one run on a crowded machine, the slowest of 11 short settlements took 0.55 s and the slowest denial 2.3 s.
The load was light: one trade at a time. By reading alone, we found no false claim from a dealer that has lost its signing record, since it waits for the two blocks that it may have signed,
nor from one with a damaged history, since it applies no block without its manifests and waits for the height in its record.

**The tests that were changed** each failed on a bug that was planted for it: passing over without proof, ending on a gateway's word, passing over what dealers withhold, believing a gateway's
`unknown_id`, and giving up on a gateway that is still at work. `TestADealerDoesNotDenyATradeAcrossAHandover` could skip itself if its dealer was slow to vote. The closing block now needs
that vote, and the test fails both without the wait for the block and without the check of the epoch.
