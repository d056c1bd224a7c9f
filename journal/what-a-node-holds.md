# What a node holds

## The problem

Independent testers, all models, lost trades with receipts while they followed the runbook and waited for each of its signals
([270](bugs/270-a-receipt-for-a-lost-batch.md), [271](bugs/271-a-power-cut-hides-a-rollback.md), [272](bugs/272-ready-with-no-columns.md),
[275](bugs/275-a-waiver-with-no-search.md)). Each time a node said "held" because it knew of nothing to the contrary. It took an old ack, a missing debt or a waiver for evidence.

Two rules now keep t honest holders of every batch. A seal shows that a quorum held the batch when they voted. And a node is ready only once it again holds all that it may have held before its start.

## Batches that wait for a block

Only the last design was built. The others failed on paper.

| Design | Why not |
|---|---|
| A dealer with a debt checks its columns before it votes | Three of the testers' four losses make no debt. |
| Gateways give a certificate up sooner | A cut-off dealer or a lying gateway keeps it for the epoch. |
| Only a dealer that restarted, or whose ack is in the certificate, checks | Of four dealers, one loses the batch and is ready again, and one never had it. The latter and two holders seal it. One death or liar then leaves one column. |
| A dealer without its column prepares with a doubt | That needs 33 of 64 holders, of whom 21 may lie, and a rebuild takes 22. |
| Each start asks for a renewal, which voids all certificates | A rolling restart would take 64 handovers. |
| **Every dealer holds its column before it prepares** | Chosen. It has no state that a loss could take away. |

The fear was that blocks would wait for slow dealers. They do not: the quorum that has just acknowledged a batch holds it, and so do the seats in reserve. For them the check is two look-ups in memory or the index.
A dealer that lacks its column waits 40 ms, as it does for a manifest, and then asks the proposer, which keeps it as a spare. That happens within the fetcher's window for votes, and stops once the others have ordered the batch.

### A batch that is lost must block nothing

At most f honest dealers hold a batch that cannot be rebuilt, so f + 1 propose without it, and saving goes on. But the holders would waste every turn on it, and call for blocks until the epoch ends.

- Dropping a certificate after a failed turn would also drop healthy ones whenever rounds time out, which is when that hurts most.
- Having the proposer gather t columns as proof sends more because things are slow.
- Chosen: a voter whose search has failed says so to all, in 32 bytes. Over f such reports set the batch aside, for 2 s and then twice as long each time. Liars are too few, and earlier builds ignore the message.

## Ordered batches

The old rule was to be ready unless a loss was noticed. Each find was a loss that went unnoticed, so the rule was turned round: every start is in doubt. Votes still wait only after a known loss, or one lost batch would stop the ledger after any blackout.

The verdict travels in the status's existing `owes` flag. A new field would have needed a new version of that message, and tools of earlier builds would have ignored it.

A block can be sealed on prepares from before a loss, and a first prepare leaves no record. So after every start a dealer asks for the block at which it may have voted, and is ready only once it holds that block's columns too.

## Wrong guesses

An independent tester, a model, broke the first version in four ways on real processes.

- **Only a dealer with a debt or a lock waited for that block,** to spare an idle ledger an empty one at each start. The guess was that a height cannot stay undecided while dealers reach a quorum. It can: after a blackout in which only the proposer had locked, and with that one down, nobody knows that the height was begun. The proposer came back, and its lock ordered a batch that the others had since lost. The price of the cure is that no restarted dealer is ready while ordering is stopped.
- **A gateway's 48 places for unordered batches seemed enough.** A partition of 8 s filled them with batches that were then lost, and a lone gateway saved nothing in the next minute. A full gateway now sends one more batch every 5 s. Once a later batch is ordered, those that were repeated in vain take no place.
- **Voters searched afresh each time that a lost batch came back.** Beside a paused dealer each search outlasted the turn, the waits grew to 2 s, and 11 to 14 seconds of 60 saved nothing. A voter now refuses at once what it has failed to get before, and searches again meanwhile. That left 3 such seconds, in one run.
- **One failed search seemed reason enough to waive a written-off batch.** A cut of 5 s fails every search. It now takes answers from a quorum of seats.

## What is left

- A holder whose archive is down answers that it has no column. If every holder's is down while a wiped node searches, a healthy batch that was written off is waived until the next scrub.
- Until a quorum runs this build, dealers of earlier ones vote without their columns.
- Damage that nothing has read is still unknown ([96](bugs/96-every-copy-lost.md)).

## Suspected losses

| Suspicion | Outcome |
|---|---|
| Shredding retired dealers once all listed nodes are ready and stocked loses trades | [272](bugs/272-ready-with-no-columns.md). The tester's case now stops sooner, since its `retire-node` is refused. `TestTheRunbooksChoresLoseNoTradeWithAReceipt` destroys replaced dealers once the new ones are ready and vote. |
| A lost batch beside a dealer that withholds columns | Fixed with 270, and tested. A lying gateway can only keep the certificate longer, which no longer matters. |
| With every dealer wiped, a pending trade waits out the gateway's two minutes | True, and no loss: it has no receipt. Left. |
| A dealer saves its offer before it syncs its history | By reading, sound: offers no longer vouch for columns. Each committee's first vote checks and syncs them. |
| A late winner that is reinstalled from its `spare` votes with no debt | It is no longer ready without its columns. That it votes without abstaining was not tried. |
| `replace-node` can leave a pool only an heir with no columns | True, and needed for a stolen key. The heir is not stocked and offers no keys until it has rebuilt them. |
| The key's volume and `history/index` have no reserve | Not tried. By reading, a full one stops the node and loses nothing. |
