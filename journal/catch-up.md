# One history, and one way to catch up

## The problem

CometBFT comes with a block store, a state store and a block sync of its own. A node here also needs manifests and columns, which the engine never sees, and 536 of the 600 nodes
do not vote at all. Using both would have meant two histories that can disagree after a crash, and three ways to be behind.

## The choice

The ledger's store is the only history. The engine is started from the ledger's tip, and is told when the tip has moved without it ([engine-transport.md](engine-transport.md)).
Every block that a node did not vote for comes through one function, `pull`. We did not build the alternative.

A few rules took some thought.

| Question | Answer | Why not the obvious one |
|---|---|---|
| When has a node caught up? | When 43 dealers, itself included, have each told it a height that it has since reached. | "The highest claim" lets one liar keep it waiting for ever. "22 agree" may be 21 liars and itself. |
| And with only 22 alive? | After 3 s it answers, but does not vote. | Readers must be served, and what they get proves itself. There is no quorum to vote with anyway. |
| What does it serve meanwhile? | Its status, blocks, manifests and columns. | Otherwise 64 nodes that restart together wait for each other. |
| Does a standby check certificates? | No, only the block's seal. `sealed audit` checks everything. | At 0.9 ms a certificate and 60 a second, 536 standbys would spend 29 cores repeating what 22 honest voters did. |
| Must a block wait for its column? | No. Gaps are filled in the background. | A slow dealer would otherwise stall its vote on data that it can recompute. |
| When may a dealer say "unknown ID"? | Not while a block that it has checked is undecided. A gateway needs 43 such answers. | A receipt exists once 43 have voted, before most have committed. A read just after it could otherwise miss. |
| A winner that posted no keys? | It votes with its identity key. | If its seat were simply empty, 21 liars among a bare 43 could fall silent, and the refresh that would mend that needs blocks. |

Start-up replays only the blocks with notes since the epoch's snapshot. That works because time alone never changes the state: a deadline is a note that a proposer adds.

## The decisions, apart from the I/O

The rules first lived in four goroutines with their own timers, and could be tried only on real clusters of four to eight nodes. They are now a state machine,
`catchup.Planner`, with the same rules and periods, and the node has one loop that drives it. The tests of the node and the lab did not change.

`go test ./internal/node/catchup -run 'Storms$' -seeds 5000` runs 5,000 storms among 4 seats, as many among 7 and 50 among 64. A storm has loss, delay, cut links, crashes, old and empty
disks, everyone restarting together, only f+1 alive, and five kinds of liar. All passed, in 83 CPU-seconds on a 32-core Xeon shared with other work.
The simulator's engine is a stand-in, a history is only its height, and the committee never changes. Columns and handovers are left to the tests on real nodes.

The storms found no bug, so we planted eleven, one at a time.

| Planted | Caught by |
|---|---|
| Vote one dealer short of a quorum; count a dealer as level whatever it claimed | Safety, within 27 seeds |
| Wait for the highest claim; a turn that never ends (two ways); no pull from a witness that is ahead | Progress, within 9 seeds |
| Answer only with f+2; stop after one reply from a source that has more | Only f+1 alive, within 89 seeds |
| Draw a hint by the real clock | `TestASeedRepeatsItself` |
| Stay with a source that holds blocks back | `TestAStandbyLeavesASourceThatHoldsBlocksBack` |
| Stay with a source that fails | Nothing, for the audit moves the node on two seconds later. `TestAStandbyLeavesAFailedSourceBeforeAnyAudit` was written for it. |

Writing the safety check made the promise exact. A node votes at or after every block that its committee sealed before it started. It need not *hold* the last of them, since those who
voted for a block may not have committed it yet.

## Wrong guesses

- We first treated a damaged record of votes like any failed read, and stopped. That node could then never start again. It now destroys its keys, so that it cannot
  contradict itself, and asks for a refresh (`TestADealerComesBackFromAnyDisk/votes_damaged`).
- The first draft had a source for each kind of lag: pool mates when far behind, the seat's dealer when near, and cancellation between them. It was thrown away before it ran. Now
  any node that is known to be ahead may be pulled from, and a pull goes on only while it is the one that moves the tip, so the fastest honest source wins by itself.
