# Where a dealer's time goes in version 4

## Is it slower than d4cfc1f8?

The scene `cpu` once measured a capacity of 1,050 trades a second, where [an earlier run](bugs/232-the-start-of-an-overload-of-cpu.md) had 3,454. That was the host, which took up to 62% of the machine in that hour.
Seven dealers and four gateways then shared one core, under a rising load of 33,600 bare trades from real clients. In the last two pairs the builds ran at the same time, and swapped cores.

| Build | The best 5 s, in trades a second | Dealers' CPU, s | Gateways' CPU, s |
|---|---|---|---|
| d4cfc1f8 | 1,703; 2,038; 2,040 | 16.4; 14.2; 13.8 | 11.4; 10.3; 9.9 |
| 7510a8f8 | 2,255; 1,791; 1,982 | 17.2; 15.7; 14.6 | 11.5; 10.7; 9.7 |

So there is no fall to a third, but **dealers take 5 to 10% more.** The likely cause is the order's point K, which each must decode and multiply. The whole of `peak` was not compared.

## The profile

The first column is `perf` on 16 of 64 dealers that shared one overloaded machine, with batches of about 30 trades. The second is Go's profile on a grid at 20,000 deals a second, in a run with a handover and batches of about 250.

| Share of a dealer | One machine | The grid |
|---|---|---|
| Unsealing | 12% | 22% |
| Checking covers, certificates and quorums | 18% | 4% |
| Signing, each signature twice and verified | 4% | Not separated |
| Reads | 8% | 15% |
| Writing to and reading from links | 14% | 11% |
| The runtime's monitor and scheduler | 9% | Not seen by this profile |
| Collecting and overwriting garbage | 4% | 7% |

Within unsealing, y·R is 36%, the proof's sum 26%, and decoding R, T and K 14%. No part is large, and the arithmetic is already in vector lanes.

## What was weighed, and not built

The gains are arithmetic from those profiles.

| Option | Gain | Why not |
|---|---|---|
| One sum for all of a block's certificates | 3 to 6% with small batches | It moves about 2 ms into each round, twice, and an agenda would hold unchecked certificates |
| Checks that are waiting at the same moment share a sum | Up to 5%, on a starved machine only | A lying gateway could have every sum done twice |
| In each batch, 21 seats skip the proof's sum. Any quorum still has an honest seat that made it | 23% of unsealing | It leaves one honest check where there are 22, and nobody has attacked it |
| The same for certificates | 2.5% | Likewise |
| Shorter weights for R and K, from a lattice | None | Three coefficients with 128 bits of freedom need 632 bits in all, and they have 634 |
| Hashing e and the serial in lanes | Under 1% | |

## What stands in the way

A batch as such costs each dealer about 3 ms, which is what 150 trades do. Only fewer batches change that by much, and they cost time: [the beat of a crowded ledger](noisy-hosts.md#the-beat-of-a-crowded-ledger) is that trade.
On the grid dealers took 4.5 ms for a deal and standbys 3.3, against an aim of 3 for all servers together. A standby's largest parts are checking batches (20%), storing them (15%) and writing IDs (12%), each on 536 nodes.
**That aim is missed,** and so is the rate of 7,500 deals a second on one machine, which no run here had the idle cores to try.
