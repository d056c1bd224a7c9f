# Proposers that do not propose

The rules chosen here let liars stop ordering, and have been [replaced](liveness.md).

Figures are single runs of 64 engines in one process with a 200 ms block interval, so a gap of about 205 ms is perfect, on a 32-core Xeon
shared with other work (load average 20 to 90). The fault strikes after eight healthy blocks, and the gaps include noticing it.

    go test ./internal/node/order -run '^$' -bench 'Committee/(1_|21_)' -benchtime 64x

## The problem

The slowest 1% of trades may wait 1 s, and CometBFT waits in full for a dead proposer at every one of its turns: gaps of 1.7 s with 21
dead (the design's figure). The committee cannot agree to skip a seat without agreeing on who is dead. But a timeout is each dealer's own
affair, so each can wait less for a seat that it has reason to doubt. A wrong guess costs a round, and never safety.

## Options

| Longest gap (mean) | The same wait for all (bc0dfbc) | Less for the silent (87f991f, chosen) |
|---|---|---|
| 1 dead | not run | 229 ms (206) |
| 21 dead, scattered | 2,109 ms (430) | 237 ms (203) |
| 21 dead, in a row | 42.8 s | 830 ms (287) |
| 21 paused, links up | 1,819 ms (393) | 307 ms (205) |
| 21 slow by 1.5 s each way | not run | 336 ms (205) |
| 21 vote but never propose, 128 blocks | not run | 1,759 ms (310); 1,315 ms (301) at 3538699 |

The left column flatters the right: its waits grew by half with each failed round, as all did until 3538699.

Three things make scattered failures nearly free:

- **Only the proposer keeps the interval.** The others start the next height at once, so the empty rounds of dead seats run during a pause that
  was due anyway. With 21 dead a block takes 1.48 rounds and no more time.
- **Silence is counted in rounds**, not seconds, so idleness and overload make nobody look dead. Votes for heights long past do not count, which
  catches the slow as well as the paused.
- **A round ends as soon as it is hopeless.** CometBFT would sit out its precommit wait even after 43 precommits for no block.

The waits come from the median of the last 15 good rounds, which one partition cannot move: the first block came 224 ms after a 5 s cut healed.

## A wrong guess

At first every failed round lengthened the waits. That is how Tendermint outgrows a slow network, but it also pays liars: by arithmetic, 21 in a
row that vote and never propose would cost 45 s. A slow network shows itself by proposals that come late, and a faulty proposer by none. So now
the first f rounds with no proposal lengthen nothing (3538699).

## What falls short

- **Seats that vote but do not propose break the 1 s gap.** Nothing gives them away before their first turn, when each costs a full wait of about
  300 ms, and a short one at later turns. Liars that propose just too late, or only at every other turn, can keep more of that cost. We did not measure those.
- **Dead seats in a row cost quadratically**, because each height starts one turn further on and crosses the rest of them again: 4.6 rounds and
  1.5 CPU-seconds a block over a cycle. Starting after the last block's author would cross them once, but the seal would have to name the author.
  The draw shuffles the turns, so it takes an attacker who picks victims after the draw. Not built.
