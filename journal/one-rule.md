# One rule for readers

Independent reviews of 55a26c1 attacked what a reader believes, and what it gives away. Figures marked "review" are theirs. Ours are from `BenchmarkRead`
and `BenchmarkBesideLiars` in `internal/protocol/read`: 64 seats, 2 KB trades, one core of an EPYC with IFMA that was shared with other work. Runs differed by up to 40%, so
trust the ratios. "Before" is 55a26c1, run beside each. None of this was measured on a cluster under load.

## A refusal that the author could forge

An answer's key came from p·Yᵢ alone, and the author and every grant holder can compute the counterparty's p. With one gateway they made 56 of 100 reads end in `not_authorized` (review).

| Option | |
|---|---|
| Sign each answer | Not built. A signature and a verification for each answer, and a refusal that can be shown to others, which nothing needs. |
| One product, yᵢ·(P + E) | Broken: a stranger picks E = S − P for an S of its own. |
| One product, yᵢ·(E + h·P), as in MQV | Not built. Free for the reader, but the dealer, of which there are 22, still makes a second multiplication. |
| Two products, yᵢ·P and yᵢ·E (the review's idea) | Chosen, in 129fb5c. E also takes the place of the query's nonce. |

| A read by key shares | Before | After |
|---|---|---|
| Each dealer | 39 µs | 61 µs |
| The reader | 422 µs | 560 µs, and 1.3 to 1.9 times "before" once it also had the rule below |

We expected the dealer's second product to be free, since both go into one SIMD call. But a lone product used the library, which is faster than a call of the lanes.
A busy dealer shares that call among readers. Settlement pays once for a whole batch.

## One rule

Settlement took a trade whose counterparty's tag was junk, so the debtor could neither find nor read it (review). It also skipped redoing the split, since it has
whole columns. A disclosure must redo it, or one receipt proves two bodies, and so settlement could count a trade that nobody could prove (review).
Now `share.Opener.OpenEach` does all of it for every reader (3ef360d).

| Settlement's CPU for a trade | Before | After |
|---|---|---|
| By key shares | 50 µs | 124 to 130 µs |
| By the vault | 122 µs | 179 µs |

At 20,000 trades a second that is 1.5 cores more at the one settlement office, and nothing at the nodes. One at a time, the redo takes 69 µs and the tag 50 (review).
The lanes could only multiply many points by one scalar, and here each trade has its own. `lanes.MulPairs` and `lanes.MulTable` pick a table entry for each lane with
the existing masked copy, so they need no new assembly. The tag now takes a tenth of the reader's time, and the redo half. That is evaluating polynomials, hashing and erasure coding.

This changes one outcome. A trade whose author committed to wrong key shares for up to 21 seats used to open, and is now `malformed_trade`. To keep it, the commitment would
need a hash of the ciphertext of its own, which is 32 more bytes for every trade on every node.

We looked for other ways to hide a debt.

- A read key that is the identity or no point: refused by the rule.
- The victim's signing key with another read key, or a card that was retired: that takes the roster, and is settlement's to refuse.
- The author's own tag cannot be recomputed, as it comes from the seed. Deriving it from r would put the author's read key in the plaintext and grow a piece from 104 to 112 bytes.
  A junk tag there shuts out only the author, so we left it.
- Withholding key shares, or saving two trades under one ID, hides nothing: the vault serves the first, and only one of the second counts.

## A salt in every split

Splits were deterministic and the GCM nonce was zero. So a draft that changed between two splits reused its key stream, and one flipped bit in a repeated split gave r (review).

| Option | |
|---|---|
| Check every split before it is sent | Not built. It is a redo and two multiplications, about half again of a split's 225 µs. |
| Check only a repeat | Our first idea, and wrong: the fault may be in the first split, and after a restart nobody remembers that one. |
| AES-GCM-SIV | It cures only the nonce, and Go's library lacks it. |
| A nonce in front of the ciphertext, hashed from a fresh salt and the plaintext | Chosen, in 56eafab. |

The polynomials already depend on the ciphertext, so the salt makes them new in every split, and a reader can still redo it. It costs one hash of the plaintext.
The 12 bytes fit in the rounding of a 2 KB trade's pieces. A `client.Draft` keeps its last split, so a retry sends the same bytes and computes nothing.
It is opaque too, which keeps trades out of logged errors with no change to `PendingError`.

We first hedged the nonce of every vault proof. The handover's simulator failed at once: a node that restarts must post the very same note. So only proofs to readers are hedged.
Proofs in notes are computed twice, and so is a re-sharing, for 1.6 ms (review) in each handover.

## A reader that remembers can be marked

A reader avoided dealers that had lied to it. So liars could lie to one member about a bait, and then named 394 of its 400 reads (review). A party's read now starts with no suspects
and leaves none. We found a second such memory, that the ex-dealers' key shares had gone. It is replaced by the closing block's time, for all readers. The ex-dealers are still tried last
if the new committee is silent. Reads under a grant keep their suspects, since the grant's key links them anyway.

| 21 liars that always answer first | Queries: party, grant | All dealers' CPU | Reader's CPU |
|---|---|---|---|
| Wrong shares on every rung | 3, 1 | 11.0 ms, 1.8 ms | 6.7 ms, 1.1 ms |
| Wrong unless asked for proof | 2, 1 | 6.7 ms, 1.7 ms | 4.5 ms, 1.1 ms |
| False denials | 2, 1 | 3.2 ms, 1.5 ms | 1.4 ms, 0.8 ms |

The grant's column is what a party paid before. So under the worst attack a party's read costs six times the CPU. The review's other cure, in which a gateway
learns of liars from proofs and shuns them for everyone, would win that back. It needs answers that can be shown to a third party, and is not built.

## Attacked independently

**What broke.** The cure for computing faults missed two things that a controller signs again. Two commands in one second made the same bearer token, and Ed25519 then repeats its nonce.
With one bit flipped in the second signature's challenge, the test recovers the member's signing key from what the gateway sees. A card that is printed twice did the same for both keys.
Each now has a random salt. Verifying each signature would have kept the formats, but costs more than making it. Nodes, gateways and holders also sign some messages twice, and are not covered.

**What junk costs settlement.** `BenchmarkBesideCheats` settles an entry of 256 trades of 2 KB, from 64 seats, on one shared core. The figures are CPU for each trade of the entry, in µs, from one run of 15 rounds.

| Spoilt trades | By key shares: reader, all dealers | By the vault: reader, all dealers |
|---|---|---|
| None | 101 (130 in a noisy round), 12 | 173, 152 |
| 1 that does not decrypt | 103, 11 | 183, 170 |
| 13 that do not decrypt | 102, 12 | 245, 215 |
| 1 with a wrong signature | 141, 11 | 211, 149 |
| 13 with a wrong signature | 143, 11 | 215, 153 |
| 13 with bad key shares for 21 seats each | 109, 16 | 174, 157 |

The cheapest attack is one wrong signature in each entry. It makes the whole entry's signatures be checked one by one, which costs the reader 40% more, or 0.8 cores at the peak.
More of them add nothing, so we left it. Junk costs one more round trip, for proofs, and only by the vault. Bad key shares cost two more, and the stream's window covers those.

**What held,** by reading the code and the argument. We found no way to forge a refusal, to frame a dealer, to split readers' verdicts, to have an honest trade judged malformed,
to give an ID two bodies, or to link trades by the nonce. A party's read depends on no earlier read. It does depend on the member's clock for 15 s after a handover, so a clock that is far off shows then.

**The tests.** We planted 15 bugs in the rule, the ladder and the cards' proofs. Tests missed an empty body, a body of the wrong class, and a dealer that lies only in bare pieces, and now catch each.
One more is harmless: without the vault road's check of r·G = R, redoing the split still refuses the trade.
