# Checking a share

Figures are from one core of a 32-core Xeon, shared with other work, for 64 seats and trades of 2 KB. They are medians of
three runs at c484f86, where the group was portable library code, unless another commit is named.

    go test -run - -bench 'Trade|ShareCheck|Build|Prepare' -benchtime 500ms -count 3 -cpu 1 ./internal/crypto/share ./internal/protocol/batch

## The problem

Every dealer checks every share. At 20,000 trades a second and 64 dealers, each microsecond of that check is 1.3 cores,
and each byte of a share is 10 Mbit/s.

## Feldman or hashes

Both are built on the same group code; Feldman's lives in `internal/protocol/batch/bench_test.go`.

| Check of one share | Alone | In a batch of 256 |
|---|---|---|
| Feldman: decode 22 points, one multi-scalar product | 422 µs (302 to 437; 259 in a quieter run at 42af4e0) | 161 µs |
| Hash commitments and one Schnorr equation | 56 µs | 13.5 µs |

The 13.5 µs is a whole `Delivery.Open` (57.6 µs) less the unsealing (44.1 µs), which either scheme needs. It includes
the column's root and fingerprint, which the Feldman figure leaves out. The design's figures were 181 µs against 17 to 25.

Hashes win twelvefold, and Feldman's 704 bytes of commitments would also have to reach every dealer. What we give up is that
the commitments are not homomorphic. That matters for re-sharing, and only the vault key is ever re-shared.

Unsealing is now three quarters of a dealer's work, so the next gain is in the group, not here.

## Two values of z, not all of it

The proof z is 704 bytes, more than the rest of a share. A dealer gets z(0) and its own z(i), and one random combination of all the
batch's proofs. We did not build the version that sends z: by arithmetic it takes 1,165 bytes a share, against a goal of 600.

| Trades in the batch | 1 | 32 | 256 | 1,024 |
|---|---|---|---|---|
| Bytes a share | 4,170 | 639 | 539 | 529 |
| `Open`, µs a share (one run, 49d7a38, `-bench Open`) | 135 | 62 | 56 | 54 |
| `Build` and all 64 deliveries, µs a trade | 436 | 73 | 62 | 68 |

A batch needs 49 trades to come under 600 bytes. Most of the fixed 3,645 bytes is the 64 column roots.
`Prepare` costs the gateway another 94 µs a trade.

## Readers redo the split

Dealers could keep each share's path and blind to show to readers. That is 256 more bytes a share with T, and the blind would have
to be destroyed with the key share. Instead f and g come from r, and a reader who has r and a ciphertext redoes the split: 180 µs, beside 68 µs
to decrypt and check the signature. A reader of whole columns needs none of it. The price is that a
reader cannot check one key share alone, only 22 together; with liars about, it turns to the vault road, whose answers carry proofs.

An author pays 105 µs to draft and 1,100 µs to split.

## One bad proof in a batch

The gateway checks all Schnorr equations in one sum and bisects when it fails. Since the sum is a point, one half's error
gives the other's by subtraction. With 256 trades, `Build` takes 62 µs a trade with none bad, 80 µs with one, and 116 µs with 13
(5%). Only the gateway pays: dealers never see those trades.

## Certificates for doubtful trades

"Certify once more with later acks" is not enough. Cheaters can arrange that each new ack completes one more of their
trades. With no limit they earn 22 certificates a batch. With a plain limit they use it up, and 21 fast liars then keep the honest
trades waiting for the deadline. So only certificates that leave more in doubt than they cover are limited, to two; the others
each halve what is left. `TestCheatersCannotUseUpCertificates` plays this out.

## Holes found while writing it

- Checking the inner r against R is not enough on the vault road. An author can encrypt a well-formed trade under a point of
  its choosing, and liars can send unproven vault shares that combine to it. The reader must check r·X too.
- A ciphertext that decrypts and is signed is not thereby the saved one, since the author can make a second under the same key.
- n must go into the seed of g. Committees of 7 and 8 share a threshold, and so a ciphertext, but not a challenge.
- A run of pieces must commit to its trades' classes. Otherwise a dealer could move the borders between pieces under a true root.
