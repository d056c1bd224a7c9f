# Eight points, or sixteen hashes, at a time

## The problem
Each of 64 dealers does three things to every trade that cost curve arithmetic: it decodes R and T, multiplies R by its
delivery secret, and takes the trade's part in one batched Schnorr check. With curve25519-voi, the fastest library we
found, opening a delivery took 57 µs a share. At 20,000 trades a second that is 73 cores across the committee, and the
controllers' 64 seals (0.9 ms a trade) were 18 more. No other cost was close.

All of this work comes in batches of independent points, mostly with one scalar. That suits SIMD in its plainest form:
one point in each lane, and no lane ever looks at another.

Figures are from a 32-core Xeon (2.8 GHz as measured, AVX-512 IFMA and SHA-NI), shared with other work. Most are the best
of several short runs on one core, and repeat to about 10%. Commits are named by subject: `git log --grep`.

    go test -run - -bench . ./internal/crypto/group/... ./internal/crypto/digest    # the library and the lanes, side by side
    go test -run - -bench . -cpu 1 ./internal/crypto/share ./internal/protocol/batch

## Results
| 64 seats, 2 KB trades | Before | After |
|---|---|---|
| Decode a point | 3.6 µs | 0.8 µs |
| Multiply by a secret and encode | 44 µs | 5.9 µs |
| Multi-scalar sum of 100 / 500 / 2,000 points, half with short scalars, a point | 7.4 / 4.9 / 3.7 µs | 2.2 / 1.4 / 1.0 µs |
| 66 fixed bases, encoded | 880 µs | 130 µs |
| Building their tables | 6.1 ms | 2.4 ms |
| 22 vault shares into one point | 186 µs | 50 µs |
| A polynomial at 64 seats | 81 µs | 9 µs |
| **Dealer: open a delivery** of 32 / 256 / 1,024, a share | 63 / 57 / 54 µs | **18 / 14 / 12.4 µs** |
| Dealer: open a delivery of one | 131 µs | 141 µs |
| Controller: split | 1,070 µs | 220 µs |
| Gateway: prepare, then build and encode a batch of 256 | 146 + 71 µs | 34 + 42 µs |
| Reader: redo a split | 184 µs | 69 µs |

We aimed for 8 µs a share and 100 µs for the seals, and reached neither. In a batch of 256 the curve alone is 10 µs a share.

**Do not multiply these by 32.** With all cores busy, a multiplication took 8.3 µs of a core and not 5.9: the machine behaves
as if its cores shared their vector units. Opening 256 on all cores, beside other work that kept 10 or more busy, took
30 to 34 µs of a core for a share, against 107 to 130 before.

## Choices
**Hand-written macros, not a generator.** Unrolled, an addition and a doubling are some 1,500 instructions. As macros over an
accumulator (`LOAD(PY); SUB(PX); CARRY; MUL(QDIFF)`) the formulas can be read against the paper, and all the curve's assembly
is about 400 lines. We did not build the generator. It could have proved the bounds on limbs; tests feed the formulas limbs
at those bounds instead.

**The library still owns the point.** Single operations and the whole fallback are curve25519-voi's. It hides its coordinates,
so one `unsafe` cast reads them, and a check at start-up falls back to the library if the layout ever changes.

**Wrapping by 19** ("Let a column's doubling do most of the wrap-around by 19"). We guessed that the multiplier had one port,
and that additions would hide behind it. Wrong: it ran two a cycle, so every instruction costs the same. Starting each low
column from 9 times its high one saves 9 of a multiplication's 99 instructions, but lengthens its chains.

| | Five-step wrap | Folded into the doubling |
|---|---|---|
| A chain of squarings, each | 16.4 ns | 19.8 ns |
| 128 multiplications, one core | 752 µs | 750 µs |
| The same on 32 cores (`BenchmarkMulEachOnAllCores`) | 35.9 µs | 33.1 µs |

On one core we would have thrown it away. We kept it because the machine that matters is full. Ordering the partial products
by row and not by column changed nothing (503 against 492 ns for four doublings; not committed).

**Fixed bases: small combs** ("Halve the tables of fixed bases"). A table for each window needs no doublings, and is the usual
choice. But a constant-time look-up reads all of it, 66 times over. Cold means taking turns among 32 sets of tables. Change
`combs` to repeat the warm row.

| Combs | 2 | **4** | 8 | 16 | 64 (no doublings) |
|---|---|---|---|---|---|
| Tables for 66 bases | 138 KB | **276 KB** | 553 KB | 1.1 MB | 4.4 MB |
| Warm | 146 µs | **130 µs** | 130 µs | 127 µs | 248 µs |
| Cold | 153 µs | **148 µs** | 176 µs | 227 µs | 551 µs |

**Encoding without a square root.** We multiply by s/2 and encode the double, which takes one inversion for 128 points. The
identity would put a zero into that inversion and spoil its 127 neighbours, so its lane is masked.

**Pippenger with a window in each lane.** With a point in each lane, two lanes could want one bucket. With a window in each, they
cannot, and one addition puts a point in eight buckets. By count, Straus's method needs 14 vector additions a trade at any size,
and this 13 at 100 trades and 7 at 1,000, so we built only this. Its last 250 doublings (32 µs) use one lane's worth of eight,
and below 6 points the library wins.

**Polynomials over the integers** ("Evaluate polynomials at the seats over the integers"). At x ≤ 64 and degree 21 a value fits
in six words, so it is reduced once and not 22 times. This is plain Go, and helps every processor.

**SHA-256 in 16 lanes** ("Hash sixteen messages side by side with AVX-512"). We doubted that it could beat SHA-NI. For 64
messages of 64 / 145 / 900 bytes it takes 58 / 80 / 329 ns each, against 169 / 215 / 745 through `digest.Sum`. It breaks even at
about 7 busy lanes, and hands smaller or lopsided groups to `crypto/sha256`. In `Open` it saved 2 µs a share of 16, and in
`Prepare` 19 of 61. No byte of any format changed: the golden vectors of `share` and `batch` pass as they were.

**Dropped: a GFNI kernel for the fingerprint.** Building a Reed-Solomon coder for each random matrix cost a dealer 174 µs for a
batch of 32. Direct multiplication took 60 µs, and a GFNI kernel 12 µs. A Toeplitz matrix (49d7a38) removed the cost without
assembly, so the kernel was not kept.

## What went wrong
- The first multi-scalar sum was wrong at every size. The sum was right, but left with 60-bit limbs, which overflow the library.
- We broke the code on purpose in seven places, and one break passed: the polynomial test asked for 66 seats, and so never
  took the fast path. It does now.

## Limits
- Constant time is by construction and by reading: look-ups read every entry with unmasked loads. We have not measured it.
- Without AVX-512 IFMA the lanes now run on AVX2 ([one-machine.md](one-machine.md)), and with `-tags purego` not at all. We measured one processor only. Where
  gathers are slow, the 16-lane hash may lose to SHA-NI, and nothing detects that.
- Single Ed25519 signatures do not use the lanes. Batches of them came later.
