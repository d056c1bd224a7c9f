# Searches that liars could stall

An independent review of 55a26c1 halted the ledger twice in one way. A vote waited on a search that asked nodes in a public order, slowed down exponentially,
gave up at a fixed time, and began again from the top. These are the small cures. [One fetcher](fetcher.md) has since replaced them, and passes the same attacks.

The tests run real nodes in simulated time, with 1 ms each way (`internal/node/mesh_test.go`). They use the smallest committee in which each attack works,
and `-stall-seats 64` gives the full size. Each figure is from one run. At 64 seats, with 21 liars, a block with withheld manifests took 1.0 s,
the trade after a liar's block 0.2 to 0.3 s, and a first block that waited for a repair 1.2 s.

These tests do not run under the race detector, which crashed on them at once. Go's runtime gives all the timers of simulated time one detector context, and several threads use it together.
On one thread, the one test that we tried passed under the detector, in 17 s.

## A withheld manifest

A voter had one second to fetch a manifest, and asked the certificate's signers in a ring that began at a seat given by its ID. That reached seven nodes.
The gateway chooses the signers, so it could put seven liars first. The review measured no block in 120 s at 64 seats, and a veto of draws and decrees.

A voter now asks the proposer, and then the dealers in one random order for the whole block. The check ends only when the engine ends it.

| 22 seats, 7 liars | Before | After |
|---|---|---|
| The liars stall and abstain | No block in 60 s | A block after 0.4 s |
| The next trade's wait after a liar's block, in three trials | 1.3 to 1.5 s | 0.2 to 0.4 s |

- The review tried the proposer alone. A lying proposer's block then still took 5.3 s to commit.
- We kept the back-off. Without it 21 liars would cost at most 0.84 s, but a dealer on a slow link would ask all 63 for every manifest. So the wait after a
  liar's block is random: if k liars come before the first honest holder it is 80 ms × (1.5ᵏ − 1), and each further liar is less than half as likely.
- The random order ignores which nodes were lately slow. Liars can answer quickly until they choose to stall, and would then all come first.
- Nothing is shuffled or sent unless a manifest is missing. A dealer that lags now opens links to more dealers, and uses the proposer's uplink. We did not measure that under load.

## A stalled repair

A new dealer votes only when it holds every earlier column. A repair that was one column short asked seven more nodes in its ten seconds, and the next attempt took
nearly the same path. 8551e51 put the outgoing dealers first and stallers last. That left the attack standing: with 11 liars in a row at 34 seats, the next committee
made no block in 60 s. A staller is remembered for 5 s, which is over before the next attempt.

- A dealer or a winner now takes the seats in a random order. Standbys keep their fixed one, which keeps each on a few links.
- While a vote waits, the search has no deadline, and only each call has. After each wait it brings in at least twice as many nodes as it had to after the last.
  So it passes 21 stallers in four waits (2 s) and 600 in nine (19 s). Without this, 591 of 600 silent standbys were never asked.

The same first block now comes 0.9 s after the close.

- The review's cure dropped the back-off. By arithmetic, a winner whose own link takes 2 s would then ask for 198 columns where it needs 22, against 110 with the back-off.
  Doubling asks for no more than before until the fifth wait, at 3.3 s.
- Not cured: a liar that refuses just before it would be thought mute, at 200 ms, is never put last. We estimate 0.7 s for each 16 batches of a backlog, and did not run it.

## A full block

A block could list 177,152 commitments, in 18 MB of manifests. A reply carries about 4 MB, and a gateway fetched the rest one by one within 10 s. The review
found that no stream passed such a block through a gateway 80 ms from the dealers.

- A block now lists at most 65,536. At five blocks a second that is 327,000 trades a second, and 200,000 needs a block every 327 ms. The review's 32,768 allowed only 160,000.
- The bound alone is not enough: 256 batches of 256 trades leave over a hundred manifests out of the reply. So a gateway fetches eight at a time.
  A stream passed 239 such batches in 3.3 s at a round trip of 200 ms (`-full-block`), and without this it never did.
- We first had every caller fetch eight. An auditor is a stranger to the node, which allows it four calls, and the same test caught that. It has no overall deadline, and asks for one at a time.

## Replayed certificates

A block could list 173 old certificates, or one 173 times, and every voter then looked up 177,000 trades on disk. The review put that at 0.6 to 1 s for each liar's turn, by reading.

| Option | Verdict |
|---|---|
| The review's: an entry is invalid if it accepts nothing beyond any earlier entry of its batch | Taken within one block. Across blocks, every voter would need the old entries to judge a block, and a gateway that missed the first entry would get no second |
| Skip the look-ups by the agenda's memory of the last 4,096 batches | A liar would replay older ones |
| Read the block that first listed the batch | A liar would make voters read 256 large blocks to spare 256 look-ups |
| Keep the first entry's counted trades in the index, beside its height | Taken. It costs one look-up for each entry and a bit of index for each trade |

What the index says only spares look-ups whose answer is known, so a node that lacks it composes the same block. A replay is still stored, and its manifest is still read and fetched.
A lying gateway can also pack saved trades into new batches, which nothing tells from honest ones. The bound on commitments limits both to the size of a full honest block.

## Attacked independently

A reviewer who wrote none of this read it for harm to honest use and for new halts, and found none. No attack was run.

- The cap cannot starve a batch: the oldest offer comes first in every honest proposal, and one batch always fits. Whether an offer is left out depends only on the entries before it, so a voter composes the same block.
- A check without a deadline still ends: each call has one, the sources run out, and the engine cancels it for a later proposal or a decision.
- A dealer that lags asks the seats of a committee that may have erased its keys. That works, because a request for a manifest asks for no key.
- Not measured: a gateway that withholds a full block's batches from 21 dealers has them ask an honest proposer for 21 times 6.5 MB at once. Each turns to another dealer too after 40 ms.

## Saying what a stall waits for

In every halt that the reviews of 55a26c1 mounted, no node logged a warning. The one alert for it needed the height to stand still, which liars avoid with empty blocks,
and needed trades to be inside a gateway, which one without a quorum does not let in.

The alert now asks only whether trades were offered and none was saved. We did not add a warning to each place that can wait: those are many, and the next halt
would be in one that we forgot. Each process instead describes, once a second, the oldest thing that it holds and cannot finish (`internal/base/stall`).
A wait belongs to that item and not to the height, so blocks that leave the item out do not end it.

Our first gateway reported only its oldest batch. In the test, a batch that never got its acks then hid a later one that was certified and not ordered, so it now reports both.
A standby logs nothing about a stalled ledger, since it cannot tell that from an idle one.
