# Cold rot, and a batch that is lost for good

## The problem

An independent review of 55a26c1 damaged one old batch's column in three pools of four, with a handover after each. Nothing warned, and every node called itself ready.
The first read showed the loss. `settle` then returned 0 of 117 trades, the next handover lapsed, and after a restart only one dealer voted. A dealer that had lost 40 cold
blocks also called itself fit. Another review halted the ledger with a routine `replace-node`, and had a new dealer sign before its column was durable.

The options below were weighed on paper, and only the chosen ones were built. No figure here was measured at the fifth year's size.

## The outgoing dealers

Sources came from the sitting committee and the registry, and a replaced dealer is in neither. The review's trial cure put the last committee, shuffled, in front of the list.
A later search showed that this forgets who stalled: liars then delayed a handover by 22 to 31 s, against about 2 s (its figures). So the outgoing dealers are now a rank inside the one function that
orders sources, where nodes that stalled already come last. The store is synced before the engine starts, which costs one sync for each epoch. Both are in 8551e51, and their three tests failed on the code before it.

## The scrub

| Question | Options | Choice |
|---|---|---|
| What to walk | The log's files; the index's tables of records; the blocks by height | By height. A walk of the files cannot see a file that is gone, and must search the index to learn what a bad stretch held. The tables of batches are in the order of their hashes, so every read would be a seek. Heights follow the log closely, and survive a rebuilt index as a bookmark. |
| How to reach the device | Ordinary reads; dropping the cached pages first; `O_DIRECT` | `O_DIRECT`. Ordinary reads test memory. Dropping pages slows live readers, and may discard the last good copy. |
| How to yield | A rate alone; a signal of load from the node; a share of the time | A rate and a share. The share needs no signal, and also covers look-ups in the index, which a count of bytes misses. |
| Who mends | The scrub; the paths that follow any failed read | The latter, so there is one way to mend. |

The rate of 50 MB/s follows from a review's decision to check everything in 30 days, and from its estimate of 93 to 130 TB. We first took bytes to be the only cost. By arithmetic, at a tenth of the peak the
6.4 billion look-ups take longer than the reading does, so [the specification](../internal/storage/scrub/doc.go) gives both.

Two faults in the first design were found by reading it:

- A record that is bad on the device and good in the page cache would be marked by the scrub, and cleared a second later by the store's retry. The scrub now writes the cached copy again.
- The index has no write-ahead log. In 99900a3 a restart could keep the scrub's bookmark and forget what it had found, for a whole pass. The index is now flushed before the bookmark is saved.

## A lost batch

**What a dealer waits for.** It used to wait for every earlier column at every start. The purpose is that 22 honest signers of a committee's first block hold everything, so that the last committee may leave.
A later vote adds nothing to that, so only the first block waits. A refresh keeps the dealers, and any one dealer can ask for it, so waiting for old batches there would let a lost batch stop saving.
It waits for the last epoch's batches only. After a draw we kept the full wait, because a winner that offered no keys still votes, and may have an empty disk.

**The circle.** That leaves a committee which meets the loss before its first block, and so cannot order the decree. A timeout would let liars who stall for long enough make a committee drop a batch that exists.
A flag for operators would need 43 of them to act, and leave no trace. Instead such a committee heeds a decree that is signed and valid for its first block. Only the authority can make one, as for any write-off.
For the same reason `propose write-off` does not insist on a tip that a quorum confirms.

**What a decree names.** A list of batch IDs is exact, but a cleanup script loses thousands at once, and a bounded list would one day be full for good. Spans of positions are what operators and settlement speak of,
and two can always be joined, so 1,024 of them in 16 KiB never block a write-off. The price is that a batch may have positions in several blocks, which took one more table in the index.
The spans are in the registry's record, so any sealed header proves them, and a reader need not search later blocks for the decree.

**What it does not do.** Nodes keep what they have and search again in each pass, and readers try before they report a gap. In `TestALostBatchIsWrittenOff` one pool's damage is undone after the decree, and the trade returns on every node.

**The search itself.** All 600 nodes would have asked all the others for a lost column four times a second, and 256 such gaps filled the only page that a node looked at. The pause now grows with the time
spent failing, which makes under 250 attempts on the first day, and the pages take turns.

## What is left

- A write-off lets nobody past a block or a manifest that every node has lost. Those are kept whole on all 600.
- A damaged file of the index stops the node until it has read its whole log again, which in the fifth year takes a day or more.
- Nothing shows how many pools hold a batch until some node cannot rebuild it.

## Attacked independently

**One gateway could make a recoverable trade a gap.** The first failed read counted, so a gateway that relayed nothing kept a trade out of settlement for good once it was written off,
although a write-off is meant to give way when a disk comes back. A reader that had missed a handover would have done the same with no liar. A gap now takes a failure at every gateway.
Waiting for all of them without limit would let one gateway stop settlement by never admitting a failure, so the wait is bounded (`TestOneGatewayCannotPassARecoverableTradeOffAsAGap`).

**What held.** The scrub's check of a table caught a flipped bit in every byte of one, footer included, and took each for damage, so none can hold a pass up for ever.
By reading only: a waived batch becomes a gap again when a block gives it positions, a committee heeds only a write-off that the authority signed, and a refresh waits for every batch that its dealers have not vouched for.

**Left as it is.** An index cannot be rebuilt past a manifest that all nodes have lost, even if its batch is written off. Passing it would make the node deny saved trades, and disagree with the others about duplicates.
A cure needs a third answer, "unknown", for those IDs, or the IDs in the blocks.

## How long a pass takes

| In the fifth year | History | At 50 MB/s | At a quarter of the time |
|---|---|---|---|
| A tenth of the peak, two gateways | 93 TB in 3.2 billion batches | 22 days | 34 days |
| The peak throughout | 790 TB in as many | 183 days | 66 days |

These are arithmetic. The last column assumes a volume that reads 1 GB/s, and two look-ups in the index for each batch
at 0.1 ms each, so the index belongs on flash. A ledger that stays at the peak needs `scrub_mb_per_second = 200` and a
faster volume to finish within the alert's 60 days.
