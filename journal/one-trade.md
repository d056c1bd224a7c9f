# The arithmetic of one trade

On the grid a real controller's trade cost 2.5 ms of CPU. In a profile, 51% was the split and its self-check, and 13% the draft.
The lanes had been built for dealers, who have hundreds of points at a time. A controller has one scalar, so its self-check paid four times for eight lanes and used one, and its other products ran in the library.

No check was dropped, and the golden vectors are unchanged.

## Method

The machine was a 32-core EPYC, shared, with a load average of 200 to 360. Alternating runs were useless there: unchanged code moved by 15%, and the first change seemed to slow the split from 197 to 212 µs.
So all builds of one table ran **at once on one core**, where each suffers the same neighbours. Unchanged code then agreed within 4%, though whole rounds still differed by up to 30%.
A figure is µs of the process's CPU time for one operation, less its setup, and the median of three rounds. Compare within a table only.
The benchmarks are `BenchmarkTrade` (64 seats, 2 KB), `BenchmarkPrepare`, `BenchmarkPoly` and `BenchmarkSign`. AVX2 is the same processor with AVX-512 turned off by `GODEBUG`.

## Each change

Each column adds one change to the column before it.

| With AVX-512 IFMA | Before | Least residues | Polynomials in lanes | One product over the lanes | Ed25519 in lanes (dropped) |
|---|---|---|---|---|---|
| Draft | 137 | 136 | 141 | 113 | 92 |
| Split | 199 | 185 | 177 | 162 | 162 |
| Self-check, or opening one trade | 276 | 260 | 257 | 153 | 132 |
| Scanning one trade for the inbox | 58 | 57 | 57 | 38 | 37 |
| A gateway's preparing of a split | 35 | 31 | 28 | 28 | 28 |
| A polynomial at 64 seats | 10.3 | 5.9 | 1.6 | 1.6 | 1.6 |
| Lagrange's weights | 15.4 | 17.3 | 17.0 | 17.3 | 16.4 |
| A checked signature | 55 | 54 | 53 | 55 | 42 |
| **With AVX2** | | | | | |
| Draft | 131 | 129 | 129 | 130 | 132 |
| Split | 431 | 409 | 407 | 407 | 411 |
| Self-check | 434 | 413 | 417 | 409 | 400 |
| A gateway's preparing of a split | 50 | 47 | 47 | 47 | 47 |

| The self-check | Before | The first three changes | No batch of one signature | The comb on AVX2 too |
|---|---|---|---|---|
| IFMA | 269 | 142 | 128 | 125 |
| AVX2 | 431 | 402 | 385 | 188 |

In that last comparison **a draft, its split and its self-check fell from 592 to 383 µs with IFMA, and from 1,059 to 790 with AVX2.**
A dealer's opening of 256 shares did not move beyond the noise: 2,820 to 2,716 µs, and 7,593 to 7,491.

- **Least residues.** Most scalars are decoded, multiplied once at most and encoded again, so Montgomery's form cost more than it saved. The price is 70 lines of our own modular arithmetic, and a long chain of products is a tenth slower.
- **Polynomials in lanes.** A prototype also reduced in assembly, with signed limbs, and was reported at 1 µs. The proof knows no signed numbers. The kernel that landed only runs Horner's rule, and is proved exactly.
- **One product over the lanes.** With a table each lane takes an eighth of the scalar, which needs no new kernel. Without one, four lanes hold a point's four coordinates, which needs three.
  The prototype had these as one loop. Apart, each can be proved or tested exhaustively. A base now builds each of its two tables on first use, so a controller keeps 15 KB for it and not 30.
- **The comb on AVX2** was the largest gain, and is two lines. The prototype used the comb only with IFMA.

## What lost

| Option | Why |
|---|---|
| Signing and single checks in the lanes | Built, and it passed the references and its planted bugs; the history has it. A check took 22 µs against the library's 25. Most of its gain in the self-check came from no longer making a batch of one, which needs no new arithmetic. The rest, about 25 µs a trade, does not pay for an Ed25519 of our own. |
| GFNI matrices made once | Not built. The library's whole encoder is 0.6% of a controller's profile on the grid, and the change needs assembly. |
| SHA-256 in lanes without gathers | Not built. That kernel is 2.8% of the profile, and a prototype was reported to gain 3 to 20% of it. |
| Drafts and self-checks shared between trades | Only the lab's shared clients would gain. |
| Square roots sent with each share | 64 bytes a share, and bytes bind first on the grid. |

## The roofline

These are the least times of the primitives with IFMA, times their number in a draft, a split and a self-check.

| Part | Number | Each, µs | All, µs |
|---|---|---|---|
| The dealers' pads | 64 | 1.4 (an earlier measurement) | 90 |
| Signing twice, and checking twice | | 11 and 25 | 72 |
| Square roots, to encode or decode a point | 13 | 2.8 | 36 |
| Products with no table | 2 | 14.8 | 30 |
| Products with a table | 9 | 1.9 | 17 |
| Hashing, erasure coding and polynomials | | by the profile | 60 |

That is about 305 µs, against 383 on the busy machine. So what is left lies in the design: a key agreement for every seat, and the repeats that guard against faults.
Larger tables would save at most the doublings, a fifth of the pads, and the tables are already half of a member's memory.

Not measured: the grid with these changes, a processor that really lacks AVX-512, and ARM, which gets only the least residues and the single check.

[A second reading](second-reading.md) records an independent check of these changes.
