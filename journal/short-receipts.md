# Short receipts

**The problem.** A receipt took 9 KB and 86 signatures, and the office's push to each party carried 5.8 KB of the same parts. Receipts were 22% of a member's CPU, and half of that was the batch's certificate.
The target for a whole deal is 6 KB from gateways to members.

| Part of a full receipt at 64 seats | Bytes | What needs it |
|---|---|---|
| The block's header and seal | 3,223 | The position |
| The certificate: 43 or more acks | 3,000 and up | Counting the holders, and choosing whom to ask in a read |
| The batch's header: 64 columns' roots and the fingerprint | 2,720 | Checking pieces in a read |
| Paths, the bitmap and the commitment | Up to 900 | The position |

## Options

| Option | Outcome |
|---|---|
| Send the acks, and do not check them | It needs no new format, and saves the CPU but no bytes. |
| Leave the certificate out, and keep every hash | Impossible. An entry's leaf hashed the acks after the batch's ID, so the ID could not be tied to the block without them. |
| Hash the certificate apart, in the leaf | 6.2 to 6.6 KB by arithmetic, which is still over the target. |
| **That, and hash the batch's header apart, in its ID** | **3,510 bytes** with one trade in the block, and 3,957 with 20 batches, where the full one has 9,125 and 9,572. The push's part for a batch falls from 5,756 or 5,947 to 141 or 332. Both hashes change in version 4 only, which no release has yet. |
| Half-aggregate the seal's signatures | Not built. It would save 1.3 KB more and no CPU, and members must be able to show a dealer the seal that it has missed. |
| A threshold signature on each block | Not built. It needs pairings or an interactive round in every block. |

## Why no promise is weaker

An honest dealer votes for a block only after it has checked each certificate in it, and has counted only the trades that a quorum of acks accept. A seal has 43 votes, of which 22 are honest.
So the seal implies the acks under the same assumption that gives the acks their worth. Whoever can forge a seal has 43 voting keys, and those sign acks too. Readers of whole blocks and of pushes have always gone by this.

What a short receipt lacks is each holder's own signature. So the full one stays: every look-up gives it, as do `SaveSplit`, the command, the TypeScript client and `Member.WithFullReceipts`. The lab's kept receipts and the independent check of the promises use full ones, and count the holders as before.

## Details that mattered

- A repeat of an order must read the saved trade, which takes the batch's whole header. So a gateway gives the short form only to the call whose split took the position, and a repeat costs no further look-up.
- The verifier takes both forms. A lying dealer could therefore answer a gateway's look-up with a true short receipt, which the gateway would relay and every member refuse. Gateways refuse it too (`TestADealersShortReceiptIsNotRelayed`).
- The outer layout is unchanged, and the placement still begins with the header, so an earlier build gets far enough to say `too_old`.
