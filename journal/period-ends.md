# Where a period ends

A proposer dates a block, and the dealers then take any time to agree on it. So a proven tip at the moment B does not show that the trades dated before B are all there ([331](bugs/331-a-trade-between-two-periods.md)).
With links cut for 0.3 s, 14 of 160 periods lost trades. Blocks' times never fall, so one sealed header dated B or later is proof. But an idle ledger makes no blocks.

| Option | Why not, or why |
|---|---|
| Wait a margin by the local clock | No margin covers a partition, in which a locked block keeps its date. A second tester lost 13 of 17 trades with a clock 20 s fast. |
| Have dealers sign their clocks with the tip | They would have to refuse earlier dates from then on, durably, and that conflicts with a lock on such a block. It also changes the claim's format. |
| Fail until the next block | Sound, and it is what happens beside an earlier build. On an idle ledger the wait is a round, of 15 minutes by default. |
| Save a marker trade | It takes a position, shows in every settlement, and needs a reader to write. |
| **Ask the dealers for an empty block** | Empty blocks were always valid, so no rule or format changes. Earlier builds ignore the new field and message, and vote for the block. |

Only the last was built. A gateway asks at most four times a second, and a dealer wants such a block no sooner than 500 ms after the last. A member that asks all the time thus costs two empty blocks a second, which is less than it can cause by trading.
The gateway names its own present, and a dealer caps that at its own, so a liar's far date displaces no true request.

On four idle dealers a run with `--until` took 190 ms, against 45 ms before. Fifty periods with cuts at each end held each of 3,679 trades.

The local clock still refuses an end that is plainly in the future, and says when a follower starts to ask. Neither can make a run succeed.
