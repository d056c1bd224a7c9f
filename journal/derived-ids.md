# Deriving a trade's ID from its order

## The problem

Only an outbox's folder tied a reference to its trade. [Searches of the ledger](restored-outboxes.md) mended a folder that was known to be old. Nothing on a machine tells a restored disk image from a restart, so
a search at every start was added, with a budget. It doubled a trade whenever the budget ended first ([316](bugs/316-a-disk-image-doubles-a-debt.md)), and stopped healthy members whenever it did not ([411](bugs/411-the-check-for-rollbacks-doubled-and-stalled.md)).
No search sees a trade in flight, or one that a second copy makes later.

## The options

| Option | Verdict |
|---|---|
| Search without a bound, or refuse when the budget ends | 224 GB for the fleet after a power cut of 15 minutes, or every controller stops. |
| Gateways remember each member's last trade | A liar or a lost gateway says "none", and that cannot be proven. It misses two copies. |
| Settlement drops repeats of a reference | Every reader needs a set of all references, and the caller still holds two receipts. |
| Derive the ID, with the day as its birth | Cheap for dealers. But each new reference then needs a proof of absence for every day that no search has covered. |
| Derive the ID from the reference alone | It would catch another body too. But two bodies would share a secret, so the first counterparty and a gateway could read the second. |
| **Derive it from the reference, the counterparty and the body, with one fixed birth** | Chosen, and the only one built. |

The ledger already gives an ID one position. So a retry needs no detection, no search and no trust in a gateway, and no format changes: nodes and readers of e4252846 take these trades.

## The design

[The bytes](../docs/spec/sharing.md#drafting) hash the member's seed, so nobody else can derive an ID or link two.

- **The counterparty's keys.** The hash takes the oldest address that the name has had, and the body for that address. A replaced key so changes nothing. Looking up one ID for each old address was the first plan, but it would tell a gateway that the counterparty is one of the few who have replaced a key. Two drafts of one order can so differ in their reader. They say the same, and the receipt's tags show which was saved.
- **The author's keys.** Another seed gives another ID. A member that has former keys looks up the ID under each before it drafts, for a week after its folder first meets the new key. The dealers see those look-ups, so on a quiet ledger one search replaces them.
- **Refusals.** `expired_offer`, `bad_offer`, `unknown_member` and a withdrawal rest on a quorum's proof that the ID is absent, and no longer on the folder.
- **Freeing a reference.** `Forget` gives it a new salt, which [an image can derive again](bugs/660-a-replayed-forget-doubled-an-order.md). A deleted slip leaves a record in `stamp`, whose ID salts the next trade. An image takes that record back with the slip.
- **Who accepted an offer.** The agent's key is hashed in, so the ID says whose it was, after any restoration.
- **The search at the start** stays, for 2 s at most, and nothing is concluded from it. It lets a short ledger refuse another body, and finds the trades of earlier builds.

## What it costs

`BenchmarkIDs` on two shared cores, once each. "One birth" is a ledger whose trades all come from outboxes.

| IDs on the ledger | True births | One birth |
|---|---|---|
| 1 million | 0.42 µs | 0.92 µs |
| 10 million | 0.48 µs | 12.7 µs |

At 20,000 trades a second a dealer has 50 µs for each in that step. **The cost grows with history**, since each undated ID is looked for in the index on disk ([later figures](undated-ids.md)). Trades made by `Prepare` are unchanged.

- Everyone can see that a trade came from an outbox, and nobody when it was drafted. A later era of the vault key could not go by such a birth.
- A gateway asks one dealer for an undated trade's position before a look-up, to keep those that may wait for an archive in their own queue.
- A member with former keys pays a proof of absence for each of them with each new reference in that week.
- An outbox grows by 32 bytes for each trade and each `Forget`.
- Two outboxes of a member that use one reference for equal trades [are refused](two-outboxes.md).

## Wrong guesses

- Deleting a slip seemed to promise nothing. A tester showed that it is the only way in which the command and the agent can use a reference again, and the first version then gave a standing order last week's receipt. The second [doubled trades](bugs/428-reusing-a-reference-went-wrong.md).
- Birth 0 seemed as good as any. Each new table of a dealer's index would then span all history.
- A verdict of "binds nobody" seemed safe to repeat from a slip. The random test found otherwise in 8 seeds of 500 ([425](bugs/425-void-under-a-former-key.md)).

## The random test

`TestEveryAnswerAboutAReferenceAgreesWithSettlement` takes 80 steps for each of 24 seeds, in simulated time, in 4 s. Its ledger is the one in memory, with one gateway. On e4252846 it fails for 22 of them, with 77 doubled trades. It passes for 500 (`-lives 500`).
Its controller retries with the same body, and gives up a reference that it has used twice when it is restored.

## What remains

These need a rollback that no search has found, or a second copy.

- Another body or counterparty under a lost reference is a new trade. So is an acceptance under another key, though the deal counts once.
- A trade that an earlier build made has a random ID.
- A reference that was freed and used again after the image was taken is freed again by a `Forget` that is replayed after a recovery.
- The trades of a former key that is lost cannot be found. `member recover` says so.
- A member that was removed [cannot ask](bugs/551-a-refused-key-called-a-saved-trade-failed.md), and gets `unknown_member`.
- In an outage, the agent withdraws a request that this run took and has not sent, though a lost run may have saved its key.
