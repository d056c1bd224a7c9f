# Mending a damaged history in place

## The problem

An independent review of 55a26c1 damaged the disks of four dealers and four standbys, and measured the following.

- With one flipped bit on each node, each in another block, all fell from height 25 to 12 and said that they were ready. `settle` and `find` succeeded with 7 of 20 trades.
- One bit in `format`, or in a block with a decree, made a node rename its history, and the runbook said to delete that folder.
- A few seconds of read errors on every node made every trade unreadable, even after a restart.
- After a failed fsync, a column was reported durable and then lost.

All four have one cause. The store drew a lasting conclusion from one failed read: that the record was gone, that the ledger ended there, or that the folder was past saving.

The scenarios are now tests in `internal/lab/rot`. On the old logic, a node in `TestScatteredBlocks` had "caught up" with 7 of 12 trades, and in
`TestScatteredFormat` and `TestScatteredNotes` with none. With the last block damaged on every node, which the review had not tried, `settle` succeeded with 2 of 3.

## Decisions

The options below were weighed by argument, and only the chosen ones were built.

**A failed read makes a suspect.** The review proposed this for I/O errors. We use it for bad checksums too, since a bad cable gives those, and one mechanism is simpler than two.
A suspect counts as absent, so that a copy is fetched, and keeps its place, so that a later read can clear it. A healthy store pays one atomic load for each lookup.
A start that meets a read error could simply have failed, but then one bad sector would keep a node down for good. So it lists the stretch in the index and goes on.

**The witness carries the height.** A hole shows itself by the blocks after it, but the last block has none. Three signs of it were considered.

| Sign | Outcome |
|---|---|
| Any damage after the last good block | Rejected. A damaged column would look like a lost block that nobody can supply, and on 22 dealers would stop the ledger. |
| A small record written with each block | Rejected. A loss of power can keep that record and tear the block. On every node at once, all would wait for a block that none had stored. |
| The height in the witness that follows a sync | Chosen. It is written only once the block is durable, and costs 8 bytes. |

The witness is not synced at once, so a loss of power together with damage to the last block can still hide that block from one node. A dealer's signing record and its lock cover that case. With every running node's log cut short, so that no witness was left,
all had "caught up" with 2 of 6 trades until the signing record was counted too (`TestSigningRecordsKeepTruncatedLogsFromRollingBack`).
That test's first form was wrong: it left one whole log, and so one column of each batch where two are needed. The blocks came back, and the trades could not.
The test of a lost last block took the last trade's block for the last. Once nodes posted rekeys after it, the test cut six blocks, and the dealers rightly refused to go on. It now checks its premise.

**A node that is behind says so, and others do not count it.** Holding back only the node itself is not enough: a standby that knows of no loss would take the dealers' low heights for the ledger's end.
Liars gain nothing by the flag, since they could already stay silent.

**Resuming is a restart without the restart.** The review's trial cure passed the log's later blocks through catch-up, which checks every seal again and writes every block twice.
We run the two steps of a start instead: the store applies the blocks that it holds, and the state is replayed from those with notes.
That also made it unnecessary to set a history aside. A node whose state stops at a damaged block with notes is merely behind its own log, like any other.

**Old blocks are mended from the top down.** A seal alone would let someone with a past committee's keys replace a block, so each block must have the hash that its successor names.
The earlier code could deadlock there: a block's seal is checked against the block that closed the epoch before, which in turn waited for its successor. Now the mender walks past a block whose seal it cannot yet check, and stores it on the next pass.

**Unsynced records are copied, not written in place.** Writing the same bytes again would dirty the pages too, but it trusts blocks on which a write has just failed.
The copy gets its name only when it is synced. Without that, a start that failed halfway would hide the rest of the tail from the next, or each start would double the copy.

**The marker is taken only from where a record must start.** Searching a segment for any record that verifies would let a trade's author plant one under a marker of their own.

**One read error does not rebuild the index.** In the fifth year a rebuild reads the whole history, and a passing error on every node would become a long outage. The store stops, and rebuilds only if an error comes again at least ten minutes after the first, and within a day.

## What held, and what is left

We expected Pebble to deny a saved trade when its manifest was damaged, since it takes that for a torn write. It did not. It falls back to an earlier state, whose checkpoint is earlier too, and the rest is read from the log. (A later review found one record of the manifest for which this does not hold: [bug 9](bugs/09-index-manifest.md).)
`TestADamagedIndexNeverDeniesASavedTrade` flips, cuts, blanks and removes each of its files.

A sealed block that is damaged on every node stops the nodes that need it to start, and they then serve no reads either: their view may lack a revocation. Nothing overrides that.

## Attacked independently

Each of these was shown by a test that failed before its cure.

| Attack | What happened | Cure |
|---|---|---|
| Restart a node whose log's end is unreadable | The second start was certain that block 3 of 6 was its last. The first start's copy had become the last segment, and its witness cleared the doubt. | A witness says whether its writer was unsure, and the copy's witness says nothing. |
| Restart a node whose last segments are gone | Only the discarded index had known the floor, and the first start kept it in memory. | The floor is synced in a witness before the index is discarded. |
| 21 liars stall a request for a block | A node that was behind had 0 of 34 blocks after a simulated minute. The search slowed down, gave up after 10 s, and began again in the same public order. | It keeps its pace, has no deadline, and shuffles the dealers. |
| Deliver a batch again, with bad shares, during a read error | The new record hid shares that the dealer had acknowledged. | A read merges all of a batch's records. It stops at the first with no refusal, which is the usual one. |
| Two passing errors in the index, a year apart | The second counted as lasting, and began a rebuild. | After a day, an error is a first one again. |

A dealer's signing record covers the first two, except for the last block, so they threatened standbys most. The price of the first cure is that a restart no longer frees a ledger
on which more than f dealers have a bad sector at the log's end; [the specification](../internal/node/recovery/doc.go) says what does.

The same liars did not keep a manifest from a node, because each call for one times out by itself. By reading only, a torn tail cannot leave a node behind for good: a block that
survives beyond a hole proves that a quorum had stored the one before it, and a manifest is durable on a quorum before it is ordered.

Since a node can no longer change pools, the store no longer records whose columns it holds, and `Reseat` is gone.
