# 79. A fault in a repeated signature gave away a voting key

**Status: fixed.**

**Found by.** It was admitted as a limit in the documents of 1724c7b, and the record does not say who first saw it. An independent review of secrecy confirmed it by reading.

**How it showed.** By reading, and then in a test. A lying gateway can have a dealer sign one ack as often as it likes, and a restarted dealer signs its last votes again. If one of those computations goes wrong, the right signature and the wrong one give the key.

**Cause.** Ed25519 derives its nonce from the message, so the two share a nonce, or have nonces a known step apart.

**Fix.** `sign.PrivateKey` computes each signature twice, compares the two, and verifies the result. Votes and proposals, which used the standard library, go the same way. After three failures it returns zeros, which no sound key verifies. A review proposed verifying alone. That is not enough: a fault in the nonce leaves a signature that verifies, and it gives the key away all the same. Computing twice is not enough either, because a flipped bit in the key's public half spoils both alike. TLS signs by itself, and its messages have fresh randomness.

**Tests.** `TestOneFaultInARepeatedSignatureKeepsTheKey` plants a fault in the nonce and in the challenge, and without the checks printed `it gives the key away: true` for both. `TestAFlippedBitInThePublicHalfKeepsTheKey` printed `with bit 0 flipped, a signature gives the key away`.

**Cost.** `BenchmarkSign` takes about 85 µs, from 18 µs, on a busy machine. A dealer signs once for a batch and twice for a block, and not for each trade. By arithmetic, 60 batches, 17 blocks and 50 attestations a second cost it 1% of a core more. Each denial of a trade costs it those 67 µs too, and so does each draft cost a controller. That is cheap enough to guard every signature, so no caller has to know whether its message can be repeated.

**Attempts to break it.** An independent review flipped each of the 512 bits of eight keys. Every signature came out as zeros, which did not verify. Sound keys sign as the standard library does. With either check taken out, one of the two tests fails. It found no other signing with Ed25519 in Go outside TLS. By reading, the TypeScript client is not guarded, and signs only tokens and drafts, which hold fresh randomness.
