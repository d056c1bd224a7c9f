# Two outboxes of one member

## The problem

With [derived IDs](derived-ids.md), equal orders under one reference have one ID in all of a member's outboxes. The second outbox got the first one's receipt and no error, so a trade was lost ([430](bugs/430-derived-ids-show-and-cost-more.md)).
The documents of e4252846 never mention a second outbox. They promise the first receipt "for a reference that it has seen", and two folders that both existed did save two trades.

A new folder with an equal order is either a second outbox or the heir of a lost one. Its files, its key and the ledger are the same in both cases.

## The options

| Option | Verdict |
|---|---|
| A random salt for each folder | Doubles every retry after a lost folder. |
| The folder's path as the salt | Doubles the retries of a folder that is made again elsewhere, and merges two devices with one path. |
| Refuse a receipt that is older than the call | Refuses every retry after a disk image, and misses a second outbox that crashed once. |
| Save a second trade if this outbox was trading before the first was saved | Doubles a lost folder's trade in flight, and a standby's retry. |
| **Keep the ID, name the sending outbox in the trade, and refuse another's receipt** | Chosen, and the only one built. It neither doubles nor loses in silence. |

## The design

- **A lineage** is eight bytes in `stamp`, so copies, backups and images share it. A new folder takes a hash of its machine and path, so one that is made where another was lost continues that one.
- **The ciphertext's nonce carries it** ([the bytes](../docs/spec/sharing.md#splitting)). No reader checks that nonce, so no format changes. The first guess was the split's salt, which is never published.
- **The refusal** is `replayed` with the receipt. It leaves no slip, so `member recover` can adopt the trade, and `Forget` or another reference makes a second.
- **A profile lists its outboxes.** If one of them has forgotten the trade, the order is no retry, and is saved under the next salt.
- **The search at the start** keeps other lineages' trades apart. Two outboxes can so again use a reference for different trades. A new folder still refuses the references that it finds, and a profile's emptied one adopts them, as in e4252846.
- **Acceptances and voids** are one act wherever they are made, and take any outbox's receipt.

## What it costs

- Seven bytes of the nonce stay fresh, of twelve. Only the splits of one ID share a key, so two meet once in 2⁵⁶.
- Another outbox's trade passes for the outbox's own once in 2²⁴. An earlier build's passes for another's once in 2¹⁶, and is then refused with its receipt.
- `stamp.sent`, of 128 KB at most, lists the splits that the folder has made. Only a receipt of any other split costs a read, so a retry in an overload sends no more than before.

## Wrong guesses

The search at first passed over other lineages. A tester, a model, showed that a moved profile whose outbox was lost then disowned its own trades for good, and that a standby called a binding deal expired. A recovery also let another's trade displace the outbox's own.

The agent took any `replayed` with a receipt for a repeated acceptance, so at first a refused order left its queue as if it were saved (`TestAnAgentListsAnOrderThatAnotherOutboxHasSavedAsFailed`).

## What remains

- A copy is the same outbox, and a recovery adopts all that it finds, since both must give a retry its receipt. `submit` then says that it made no new trade, the agent sends `Idempotent-Replayed`, and the SDK sets `Receipt.Repeated`.
- `Forget` is on no ledger, so another device still refuses the equal order.
