# Deals and disclosures

## The problem

A trial of 8315baf as a cooperative would use it made wrong bills from trades that were saved correctly. One member billed another a billion, since only the author signs.
A sale that both parties saved was billed twice. Nothing could be taken back, and showing a regulator one trade meant making it a member.

The aim was that every reader computes the same debts, and that nodes learn nothing new. [The specification](../docs/spec/deals.md) has the result. The choices below were argued, not measured, unless they give numbers.

## Whose keys count

| Option | What goes wrong |
|---|---|
| Terms name keys, as an energy trade does. | An offer needs the current roster, and shows a person only hexadecimal. A deal cannot be cancelled once a party's key is replaced. |
| Terms name members, and any key that a member ever had may have signed the offer. | A thief goes on signing offers after its key is retired. The time of signing cannot be proven. |
| **Terms name members, and both keys must hold at the accepting block.** | Replacing a key ends that member's open offers. That is what a robbed member wants. |

The offer's key is then the trade's counterparty, so the roster's existing rule checks both signers, and the maker can always read the deal.

## Size

With the ledger's ID and the key in the body, a deal would take 256 bytes or less only if its names were short. The size class would have told nodes that a party has a long name.
The trade gives both anyway, so they were left out. The longest deal without a note now takes 254 bytes.

## Ending a deal

The first plan had a cancellation name a deal's ID. Whether its signers are the deal's parties then depends on an earlier trade, so `settle` and a disclosure could not judge it,
and a cancellation with the wrong member would get a receipt and do nothing. A tag of the parties inside the ID would cure that, but lets anyone with the roster find the parties of an ID in 2³⁰ hashes.
So a cancellation and a void carry the whole terms, and every verdict depends on one trade.

A cancellation also ends a deal that is accepted later. Otherwise a party could agree to cancel, and only then save the offer.

A trade has one counterparty, so one void can be read by only one party. If it took effect at once, the other would add up its own trades to a different sum than the office.
A void therefore takes one trade to each party. That left a hole: after the authority removes a thief, nothing can be sent to it. Sending to its retired keys was written first, and dropped,
because the thief would read the reason. Now no void is owed to a party that has left.

The office is a name on the roster. "Whoever holds a grant" would include a regulator, and a reader cannot prove the grants of a past block. An arbiter named in the terms would be left out by a thief and its accomplice.

## One bad signature

`BenchmarkJudge`, on one core of a shared machine, with every 64th signature forged by one member:

| Case | µs a deal |
|---|---|
| All honest, in batches of 128 | 6.8 |
| The forger is in every batch | 45.6 |
| The forger is known, and is checked singly | 7.2 |

A trade's author is proven before its offer is checked, so remembering forgers is enough, and bisection was not built.

That does not work for the author's own signature in `share.Opener`: a bad one proves no author, and can name any key. There a batch that fails is cut into parts of 32, and those into parts of 4.
`BenchmarkSpoiledBatch` gave these µs a signature, on one core of a shared machine. Without the vector unit nothing changes.

| Signatures | Bad ones | Singly, as before | By halving | By parts of 32 and 4 |
|---|---|---|---|---|
| 1,024 | 0 | 3.3 | 3.6 | 3.0 |
| 1,024 | 1 | 55 | 14 | 9.6 |
| 1,024 | 64 | 60 | 83 | 39 |
| 1,024 | all | 51 | 130 | 85 |
| 64 | 1 | 54 | 24 | 23 |
| 64 | all | 58 | 98 | 78 |

Halving was built first, and lost as soon as one signature in 16 was bad. Parts still cost more than before when all are bad, but then no honest trade is in the batch.

## Disclosures

The author's signature alone would be a shorter proof, but an author can sign two bodies under one ID. So a disclosure is the secret and the ciphertext, and goes through `share.Opener`.
That takes the vault key, which a receipt does not hold. Were it taken on the prover's word, an author could prove a trade that settlement calls junk. The disclosure carries the whole committee, whose hash the receipt proves.
At 4 dealers it takes 5.3 KB. The roster's digest is no tree, so a name cannot be proven without the whole roster, and the verifier brings its own.

## Files as people save them

Of 53 variants of an offer and 25 of a disclosure, none was misread. 26 gave the same result.
A time that is respelt, or a note in another Unicode form, is refused, as it is in a receipt. The trial found one poor message, for an unknown `kind`.
