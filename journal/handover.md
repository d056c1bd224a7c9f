# The handover: what to wait for, and when to stop

Measured on a 32-core Xeon, shared with other work. "Simulated" times come from the package's simulator, in
which a block and a message's trip each take 250 ms; they are not times of a real cluster. The rules are in
[the spec](../docs/spec/handover.md). First version: bbd7d8a. Tests: 30582d1.

## Which 22 re-sharings

The epoch closes when the same 43 accept 22 re-sharings. Finding such a pair of sets among arbitrary acceptances
is a search for a biclique, and liars choose the input. So the ledger fixes the choice: the first 22 that stand.
That leaves the question of how many to let onto the ledger. Each takes 5.7 KB, and every node checks it.

`go test ./internal/protocol/handover -run AThird -v`, with 21 liars in each committee of 64, whose re-sharings land first:

| Liars | Only 22 ever stand (d2ef91b) | 22, and all after a strike (6636a64) |
|---|---|---|
| silent | 9.5 s, 156 KB | the same |
| spoil everyone's sub-shares | 2.25 s, 287 KB | 2.25 s, 407 KB |
| spoil only each other's, and complain one at a time | **not done in 12 s**, with 10 of 21 strikes used | 3.25 s, 403 KB |

Under the lean rule each held-back complaint voids all acceptances and costs a round trip for a replacement. With
spares on the ledger, honest winners have accepted the replacement already. We pay the extra bytes only when someone has
been convicted. With no liars a handover is 151 notes and 162 KB, in 1.25 s simulated (`-run Prompt -v`).

A wrong guess: the first staggering liar looked harmless, at 2.25 s. None of its complaints had reached the ledger
before the closing. The test now puts liars' notes first in each block, and fails if nothing is struck.

## Whose clock

An empty seat uses up the fault budget, so the last winners get 7 s after a quorum has posted keys. But block time
is a proposer's claim, and may be 10 s ahead.

- A deadline in block time falls to one lying proposer, and to any outage. With ticks that count for the whole gap,
  `TestOutageDoesNotLapseAHandover` fails. So a tick counts for at most 2 s.
- Capped ticks alone fall to liars who add a second at each of their turns. With that rule,
  `TestLyingClocksShutNobodyOut` fails: the latecomer is shut out.
- Dealers' own clocks alone (not built) would all run out during a partition, and end the wait as it heals.

So the short wait needs both: 7 s of ticks, and 22 dealers who say "enough". They run side by side, and the
22 small notes appear only when someone is missing. The 45 s wait before a lapse uses ticks alone, since a liar can take at most 10 s
from it. There is no wait for late acceptances, because a slow dealer reads its share from the ledger.

A draw never lapses before its seed is known. With 21 partials of their own and one honest one, liars know the seed before
the ledger does, so dropping it would give them a second throw.

## Refreshes

A limit for each seat alone lets 21 liars take turns. So a request waits until the *ledger* has rested, for a time that
depends on how often that *seat* has been served in this round: 3 s, 30 s, then 120 s. A refresh serves everyone
who offers keys, so liars cannot push an honest request back; they can only serve it early.

Five liars of 16, taking turns through a 15-minute round, got 16 refreshes (`-run Refreshing -v`). By arithmetic 21 get
about 43. That is still a short pause every 20 s on average, most of them early in the round. The price on the other side is that an honest
node's third loss of keys in one round waits two minutes.

## Replays

A node that restarts folds old blocks again, and may think that it has caught up before it has. It must not take
keys that it made for a later attempt for leftovers, nor make a second set for an old one. The state therefore
counts its changes, and the secrets file records the count. Below it, the node only looks on. Without this one
comparison, eight tests fail.

## What it costs

`go test ./internal/protocol/handover ./internal/crypto/vault -run - -bench .` at 6636a64, one run, with a load average of about 20:

| | |
|---|---|
| One node applies a whole handover among 64 | 40 ms |
| of which the closing: 44 products of 22 points | 9.3 ms |
| An incoming dealer computes its shares | 2.0 ms |
| A step with nothing to do | 38 ns |
| A public share, by Horner's rule on the seat's small number | 41 µs |
| The same as a multi-scalar product | 141 µs |

None of it depends on history. Not tried: having the proposer send the new commitments, for the others to check in one
product of 1,012 points.

## Do the tests bite?

`go test ./internal/protocol/handover -run 'Storms$' -seeds 2000` runs 2,000 seeds among 4 seats, 1,000 among 7 and 20 among 64,
with loss, delay, crashes on both sides of a save, lost and rolled-back disks, outages, lying clocks and seven kinds of liar.
All passed at 30582d1, in 6.9 CPU-minutes. The simulator's ledger is ideal: it does not stop when too few dealers can vote.

The storms found no bug, which proves little, so we planted twelve, one at a time. They included no proof for the ephemeral
key, false complaints let through, 42 acceptors, no erasure, and unchecked late openings. Eleven were caught. The twelfth was the
worst: sealing sub-shares to a seat with no key, whose pad anyone can compute. With 21 liars, that is the 22nd share. The code was right, but no test
would have noticed a change. 5b811ed adds one.

When and how the old secrets go has [an entry of its own](erasure.md).
