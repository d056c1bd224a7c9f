# Fingerprinting a column

Figures are single runs on one core of a 32-core Xeon with GFNI, shared with other work, for 64 seats and trades of 2 KB.

    go test -run - -bench 'Encode|Fingerprints|Open|Rebuild' -benchmem -benchtime 300ms -cpu 1 ./internal/crypto/erasure ./internal/protocol/batch

## The problem

A node that holds one column must know that it lies on the same codeword as everyone else's, or two readers could decode two
ciphertexts. That takes a hash which is linear over the code's field, GF(2⁸). It must be wide, because a gateway can try
many batches and pick among 2⁵⁷ sets of columns in each: we use 192 bits. Every dealer, standby and reader of columns
computes it, for batches of one trade as well as of a thousand.

One random 24-row matrix over the whole column would need 24 random bytes for each byte of data. So we fold: view the column as
two halves of 24 lines, replace it with low + M·high, and repeat with a fresh M until 24 bytes are left.

## Two kinds of matrix

| | Dense, through the library's encoder (42af4e0) | Toeplitz, a call for each diagonal (49d7a38) |
|---|---|---|
| One column, 1 trade | 56 µs, 144 KB allocated | 2.6 µs, 1.5 KB |
| One column, 32 trades | 132 µs, 377 KB | 8.4 µs, 5 KB |
| One column, 1,000 trades | 279 µs, 762 KB | 115 µs, 116 KB |
| The gateway's 22 columns, 1 trade | 73 µs | 46 µs |
| The gateway's 22 columns, 1,000 trades | 1,325 µs | 2,211 µs |
| A dealer's whole `Open`, 1 trade | 206 µs | 135 µs |
| Checking and decoding 22 columns of 256 trades | 27.9 µs a trade | 8.6 µs a trade |

We guessed that a round of the dense version would cost 3 to 5 µs. It cost about 18: each fresh matrix needs a fresh encoder, and
each encoder allocates some 45 KB of scratch, even on the GFNI path that does not use it.

A random Toeplitz matrix also takes any nonzero vector to a uniform one, so the bound is the same. It has 47 entries in place of
576, and each diagonal meets consecutive lines, so a round is 47 long multiply-and-add calls and no encoder. It loses
where the library's fused kernels have long rows to work on, by 0.9 µs a trade at the one gateway, and wins at each of the
64 dealers. We kept it.

Not tried: polynomial evaluation in an extension field of degree 24, as in Hendricks, Ganger and Reiter. No library that we use
has that arithmetic in SIMD.

## The code itself

The library handles what is left of a row past its last 64-byte vector one byte at a time, and a piece has 104 bytes. Padding
rows to 128 took the encoding of one trade from 14.8 µs to 4.7 µs, allocation included (42af4e0). That made it cheap enough for the
gateway to encode each trade as it arrives, which it must do anyway to rebuild the leaves, so columns are only copied together.
The library's goroutines are off, and so is its cache of inverses, which grows with every new set of seats that answers.
