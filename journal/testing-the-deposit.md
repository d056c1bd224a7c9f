# Testing the deposit, salvage and short receipts

A model that wrote none of them attacked [the deposit and salvage](deposit.md), [short receipts](short-receipts.md), the checks that members now skip, and the fix of [bug 960](bugs/960-an-abstention-stops-at-the-epochs-end.md).
Real processes here had 7 seats. What is marked as read is a model's argument and no proof.

## What broke

| Bug | The assumption that failed |
|---|---|
| [1200](bugs/1200-an-offer-was-billed-on-two-ledgers.md) | Every way to repeat a deal goes through an order's key. An offer does not. |
| [1201](bugs/1201-salvage-ignored-the-signing-record.md) | Only a history can show how far it went. |
| [1202](bugs/1202-salvage-believed-a-forged-branch.md) | Some honest folder has the block at which a branch begins. |

The guide also said that an order whose ID is not in `trades.json` was not saved. An order from before version 4, or of a lost key, has another ID, so that advice could double it. The guide now says so.

## What held

| Tried | Outcome |
|---|---|
| Ledgers of d4cfc1f8 and of 8315baf, upgraded and then given an audit key | Each got a deposit. Salvage printed `settle`'s bytes, with trades of both forms. On the first, the books gave the office's statement. |
| Folders and archives that only d4cfc1f8 had opened, alone and among new ones | They gave the same lines, as far as they went. |
| A write-off of trades that can still be opened | Salvage and `settle` agreed. |
| 120 faults, each in the same file of all three histories: a flipped bit, a cut, zeros, or no file | No line was ever false. 108 runs were whole. 12 had lost the log's end, printed too little and exited 0, since they were given no receipt. The three that were looked at lacked only the last block. |
| An acceptance that was queued for the old ledger, and saved there unheard | The new ledger refused it, and the two statements billed it once. The drill now does this. |

These were only read:

- **The deposit.** A whole one has 22 honest dealings, whoever gathered it. Each deposit has polynomials of its own, so seats in different deposits do not add up. A node's own key cannot change its operator's key.
  A pad names its dealer, so a liar gains nothing by copying another's point. One operator with 22 seats opens it alone, as the threat model says.
- **Short receipts.** The leaf binds the batch's ID and the certificate's digest, and acks and votes have one key. Every path that reads a trade fetches the full form, and holds it against the short one's header.
- **Skipped checks.** Each memo is keyed by all that the check depended on: the committee and the header for a seal, the epoch and the whole commitment for an author's own trade, and the key, message and signature for an offer.
  A committee in a refusal goes through the same proof as one that is fetched. A caller that splits a draft by itself gets a signature that was computed twice, but not verified.
- **Bug 960.** The changed tests excuse less than before, and the old seeds draw from the same events. But the model knows its closing blocks in advance, and the test on whole nodes gives notice.
  So nothing showed that a node expects a closing block straight after the dealing, as on a quiet ledger. `TestANodeKnowsThatTheNextBlockMayCloseTheEpoch` now does.

## What is left

- A batch that has too few columns, and that was not written off in time, leaves no way to make books beyond it. `--from` passes over it only for printed lines.
- Nothing here tried an agent on a new ledger, or a history of real size.
