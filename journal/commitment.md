# What a node keeps of a trade, and how a reader knows it has the right one

## The problem

Two targets pull against one attack.

The targets: at most 600 bytes on the wire for each share of a 2 KB trade, and at most 300 kept for ever. The first design's figures were 1.2 KB and about 250.

The attack was found on paper, before any code. Let an author, a gateway and 21 dealers collude. The gateway writes junk column roots for the liars' seats, so the
liars can serve pieces with valid paths that are not on the honest dealers' codeword. The author prepares two ciphertexts under one key that share one piece. A reader who
is served by 21 liars and one honest dealer then decrypts one trade, and settlement, which checks whole columns, decrypts another. Both are properly signed. A path to a
column root does not help, since only a whole column can be checked against the fingerprint.

## Options

None of the first three was built; their costs are arithmetic.

| Option | Closes it? | Cost |
|---|---|---|
| A hash of the ciphertext in the commitment | Half: one reader still gets a trade where another gets "malformed" | 32 bytes kept |
| A second Merkle tree, over pieces alone | Yes | 192 more bytes a share, which is over the target |
| Always read whole columns | Yes | 1.1 MB for one trade of a batch of 500, 2,000 times a second |
| **Derive f and g from r, and put r in the plaintext. The reader splits again and compares** | Yes | 32 bytes of plaintext, about 1.5 a piece. 69 µs a read (`BenchmarkTrade/vouch`, [simd.md](simd.md)) |

If the second split gives the saved commitment, then all 64 leaves hold the reader's pieces, and 22 of those leaves were checked by honest dealers. If it does not, the
reader fetches whole columns. So the slow option is still there, but only a cheating author's trade takes it.

## What else fell out

- Dealers keep no Merkle paths and no g(i). A share's proof is needed once, at the ack.
- The kept commitment is 101 bytes: T and the leaves' root fold into one hash, and a reader's one-time key is a 16-byte hash of it.
- A query needs no signature. It shows the one-time key, and the answer is sealed to that key.
- A retry within an epoch sends the same bytes, and one g can never answer two challenges, with no randomness to get wrong.

## Measured

`peak` on 64 four-core VMs, with its mix of sizes, at 9c3c074: **542 bytes a share** on the wire, and **251** kept after two handovers with 600 nodes.

Both depend on the batch, whose header, certificate and share of a block cost about 6 KB whatever it holds. At 1,000 trades a second through two gateways a share was 608 bytes.

## A wrong guess

We meant IDs to carry the height at which they were made, so that a node could look for duplicates among recent blocks only. A controller would have learned that height from its
last receipt, which would have told every node when its previous trade was. IDs carry the time in units of 8 s instead ([duplicate-index.md](duplicate-index.md)).
