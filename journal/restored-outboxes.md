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

**The search** is `Find` for the trades that the member wrote, and a read of each. It reads none that others wrote, since that would show a gateway their counterparty. At first a trade that binds nobody got no slip, on the guess that making it again doubles nothing. But its author may have made it again already, so a recovery now keeps all that it finds ([300](bugs/300-recovery-passed-over-trades.md)).

**The stamp** is a file in the outbox with the member's key, the position of its latest receipt, and the file's own birth time. A copy has another birth time, whatever tool made it. The inode number was the first guess, but FAT changes it
at every mount, so it serves only where there is no birth time. The change time would be moved by every `chown`. A profile is created with its stamped outbox, so a missing folder, or a stamp for another key, shows a loss.

**The limit.** An outbox searches unasked through at most 20,000 of the ledger's trades, which is less to fetch than one roster. Beyond that it refuses, and its owner chooses between the search and `--complete`.
A profile that was copied to its controller before the first trade cannot be told from a backup of that moment, so on a long ledger it needs that one command too.

## Measured

On a real ledger of 910,730 trades that 8315baf wrote, with four dealers on three cores, an outbox of 8315baf gave its old receipt and took new references with no search. A copy that lacked the last trade made no second one.
With the folder removed it refused. `recover` over the last 20,734 trades then found the member's 418 in 24 s, of which 1.8 s were CPU. The trades are read one after another, so a day's 96 take about 5 s.

## Checking an outbox that seems complete

Testers doubled a trade in eight ways after `recover`. There were three causes: a search dropped some of what it found (300), it began at a position that proved nothing (301), and a retry missed what it had kept (302).
So the stamp now has two positions. Receipts move the first, where unasked searches begin. Only a search that began at the second, and passed over nothing, moves that one, and `recover` begins there.

For the disk image, the options above were weighed again. Only the last here was built.

| Option | Verdict |
|---|---|
| Search without a bound at every start, or every boot | After a power cut of 15 minutes that is 224 GB for the fleet. Refusing instead would stop every controller. |
| Fix the next trade's ID in advance, and look that up | One call, on any ledger. But its birth would link it to the trade before, and after a rollback two bodies would share a secret. |
| Gateways keep each member's last trade, and give it with the tip | One field, which the member can verify by its mark. It needs durable state in every gateway, and a liar can withhold it. It is the best next step, and there was no time for it. |
| **Search at every start, within a share of one budget for the fleet** | Chosen. 40 million trades in all: 20,000 each for up to 2,000 members, and 1,000, or 140 KB, among 40,000. |

The check reads only those of the member's trades that no slip names. One with a mark proves a rollback, and a full recovery follows. The check gives up after 32 with no mark, or a step of 5 s, so that a dead archive does not stop saving.
A draft by address can still be written in an outage, so the check also comes before any draft is sent, and the draft gives way to a recovered trade.

Searches now pass over old ground, and would bring back forgotten references. So `Forget` appends the trade's ID to the file `forgotten`, at 41 bytes and two syncs.

## What remains

[Derived IDs](derived-ids.md) have since cured these for the trades of later builds, and replaced the second position and the rules of the check.

A retry can still make a second trade in these cases. `sealed member recover` cures the first three, and the runbook asks for it after every restoration.

- **A disk image, or any copy outside Linux,** when the check is over its budget or gives up. At the grid's rate, 1,000 trades are a quarter of a minute. So is a snapshot of a running machine's memory.
- **A backup of an outbox that 8315baf left** has no stamp, and looks like an upgrade. So do slips that are restored without their stamp. Searching on every upgrade would have the whole fleet read the whole ledger.
- **An outbox outside a profile that is lost, or any outbox that is emptied** while nothing runs, looks like a new one. A missing folder, or a profile's empty one, is searched only if the whole ledger is within the limit.
- **A stamp of e4252846** has one position, which is taken for both. If that build moved it past a gap, give `recover` an earlier `--from`.
- **A trade that is still in flight** when the search ends is not seen. A split is good for one epoch, so after the next handover none is.
- **Two copies that run at once** do not see each other's later trades, and the trades of a former key that is lost cannot be found.

In the other direction, a search brings back references that were forgotten after the backup. A program that uses one again must forget it again.
