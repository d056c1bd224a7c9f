# Pools: the layout, and the chance of a bad committee

All figures here are counts or probabilities, the same on any machine: `go test ./internal/protocol/draw -v`.

## The layout

An operator can win only the seats of the pools that it is in, so its nodes should be packed together. The pools
must also be of one size, or nearly, since a small pool is cheap to capture. That is bin packing with splitting.

| Ten operators of 60 nodes, 64 pools | Pools of each |
|---|---|
| Largest first, each into the best fit (9b5d3a6) | 6 or 7 for nine of them, and **10** for the last |
| Operators larger than a pool end to end, the rest into the best fit (30582d1) | 6 to 8 |

We had guessed that best fit could not be far off. But it gives every operator fresh pools, and leaves all their scraps to the last
one. The limit of 21 seats is about the worst operator, so we took the second rule. It costs a large operator at most
one pool more than its size needs in pools of nine. Neither is optimal, and genesis takes any layout that passes the check.

## The risk

The attacker chooses which nodes are bad. Spreading them evenly is not always best: with few of them it pays to use
fewer pools, and with many to own some pools whole. Hoeffding (1956) shows that the extreme has at most one chance other than 0 and
1, so `Risk` tries each number of whole pools, with the rest spread evenly over each number of others. Nodes come in whole numbers, which the
theorem does not cover. The search equals an exhaustive one on five small layouts with up to 11 bad nodes; for 64 pools it is not
proved to be the maximum.

| Bad nodes of 600 | 21 | 40 | 50 | 60 | 80 | 100 |
|---|---|---|---|---|---|---|
| Chance of 22 bad dealers in a year of 15-minute rounds | 0 | 5e-7 | 9e-5 | 4e-3 | 0.4 | 1 |

These agree with the design's figures. Rounds that the authority calls are further draws; refreshes are not.

## Fairness

Over 3,000 rounds of the real VRF on 600 nodes, the wins give a chi-squared of about 500 on 536 degrees of freedom. A
winner is a 64-bit number modulo the pool's size, with a bias below 10 in 2^64, so there is no rejection sampling.
