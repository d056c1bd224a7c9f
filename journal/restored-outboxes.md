# Saving once across a restoration

## The problem

An outbox maps a reference to its trade's ID, and that map existed nowhere else. A member that was restored without it, or with an older copy, made a second debt when it retried ([bug 195](bugs/195-a-restored-member-doubled-a-debt.md)).
Adding the folder to the backup does not cure that. The references that a controller retries after losing its disk are its latest, which no backup has.

## The options

| Option | Why not, or what it costs |
|---|---|
| Derive the ID from the key and the reference, so that the ledger drops the repeat | This was the first idea, and the only one that needs no detection. But an ID begins with its birth, which a retry cannot know, so births would have to be pseudo-random. That takes the duplicate check from [0.51 to 10.5 µs](duplicate-index.md) with only a million IDs, in the one step of a dealer that is not parallel, and it grows with history. A changed body must also get another secret, and so would still be a second trade. |
| The same with true births, and a look-up of every birth that is possible | 10,800 look-ups for each day since the backup, for each reference. |
| The same R with different births, and settlement drops repeats | Every reader needs a set of all Rs, and nodes can link the two trades. |
| Use the reference as the draft's nonce, and test each of the member's trades against it | A scalar multiplication for each recovered trade at every later submission. It misses a changed body. An equal sale under a forgotten reference, within 8 s, would be lost. |
| Put the reference in the plaintext | It changes the format for every reader, and a member of 8315baf would call such a trade malformed. |
| Search the ledger at every start | It would catch a disk image too. But after a power cut of 15 minutes, 40,000 controllers would each fetch up to 5.6 MB at once. |
| **Encrypt the reference inside the secret, and search only after a restoration** | Chosen. |

Only the chosen option was built. The other figures are arithmetic, or from the entry that is linked.

## The design

**The mark.** A reader of a trade learns its secret r, which has 252 bits and need only look random. Half of it stays the hash of the seed, a fresh nonce and the whole trade. The other half becomes 96 bits of the reference's hash and 28 zero bits,
under a pad made from the seed and the first half ([the bytes](../docs/spec/sharing.md#drafting)). Without the seed, r cannot be told from random, so nothing links two trades, and two bodies never share a secret.
With the seed one can read the trade anyway. Nodes, readers and formats do not change, and a draft costs one more hash of each of the reference and the pad.

**The search** is `Find` for the trades that the member wrote, and a read of each. It reads none that others wrote, since that would show a gateway their counterparty. A trade that binds nobody gets no slip, because making it again doubles nothing.

**The stamp** is a file in the outbox with the member's key, the position of its latest receipt, and the file's own birth time. A copy has another birth time, whatever tool made it. The inode number was the first guess, but FAT changes it
at every mount, so it serves only where there is no birth time. The change time would be moved by every `chown`. A profile is created with its stamped outbox, so a missing folder, or a stamp for another key, shows a loss.

**The limit.** An outbox searches unasked through at most 20,000 of the ledger's trades, which is less to fetch than one roster. Beyond that it refuses, and its owner chooses between the search and `--complete`.
A profile that was copied to its controller before the first trade cannot be told from a backup of that moment, so on a long ledger it needs that one command too.

## Measured

On a real ledger of 910,730 trades that 8315baf wrote, with four dealers on three cores, an outbox of 8315baf gave its old receipt and took new references with no search. A copy that lacked the last trade made no second one.
With the folder removed it refused. `recover` over the last 20,734 trades then found the member's 418 in 24 s, of which 1.8 s were CPU. The trades are read one after another, so a day's 96 take about 5 s.

## What remains

A retry can still make a second trade in these cases. `sealed member recover` cures the first three, and the runbook asks for it after every restoration.

- **A disk image or a snapshot** brings back the stamp with its birth time. So does writing an old stamp over the original file after the later slips were deleted. Outside Linux no copy is noticed.
- **A backup of an outbox that 8315baf left** has no stamp, and looks like an upgrade. So do slips that are restored without their stamp. Searching on every upgrade would have the whole fleet read the whole ledger.
- **An outbox outside a profile that is lost, or any outbox that is emptied,** looks like a new one. A missing folder, or a profile's empty one, is searched only if the whole ledger is within the limit.
- **A trade that 8315baf made has no mark.** After `recover`, or when a key has been put in a new profile, the same counterparty and body are refused. Other unasked searches pass over such trades, since they may have had no reference at all.
- **A backup of a running member, by a tool that copies while it lists a large folder,** can miss a slip and still see the later position. `recover --from` with an earlier position finds it.
- **A trade that is still in flight** when the search ends is not seen. A split is good for one epoch, so after the next handover none is.
- **Two copies that run at once** do not see each other's later trades, and the trades of a former key that is lost cannot be found.

In the other direction, a search brings back references that were forgotten after the backup. A program that uses one again must forget it again.
