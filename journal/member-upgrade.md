# The member's upgrade to order keys

## The problem

In version 4 the ledger answers a repeat, because a trade's ID follows from the member's card and the order's key. Earlier IDs did not. Those of 8315baf and
e4252846 were random, and those of d4cfc1f8 also hashed the body, the counterparty, a salt and the spelling. So a program that repeats `order-17` across
the change of builds finds an empty slot, and saves the trade a second time. Any outage around the rise causes such repeats, and so does any program that replays its order book at start-up.

## The options

The first four rows are from a model of the rules, with an earlier build that saves in it. They were not built.

| Option | Result |
|---|---|
| Keep the old outbox's logic on the save path: look up the slip, and the old derived ID under each card | 49 seeds of 4,000 double, since a lost slip with another body or spelling has another ID. Every order of the first ten minutes also needs a proof of absence, which is 12 million at the peak. |
| Trust a key's time, and ask only for keys that are older than the rise | No earlier build was held to that time, so a fast clock passes an old key off as new. |
| Convert the slips, and search nothing | 330 seeds of 4,000 double, by lost slips. |
| **Search the ledger once for the member's marks, add the slips, and write one list** | No fault in 80,000 seeds. Chosen. A save then costs one `stat` and about 50 hashes, and only for a member that has old references. |
| Send kept drafts again by itself | Impossible. A slip holds only a hash of its reference, so the new draft could not take the slot that the caller's repeat will take. The step reports them instead. |

The price is a pause: a member cannot save from the rise until it has restarted and run the step.

## What it costs

One ledger of 205,000 trades, written by d4cfc1f8, of which one member made 5,000 under references. Four dealers, two gateways and the member shared four cores of a busy machine.

| The step | Time | Runs |
|---|---|---|
| First version, which read every trade of the member | about 30 s (stopped at position 178,898 by the script's limit) | 1, on a busier machine |
| Reading only trades that no slip settles | 0.81, 0.81, 0.87 s | 3 |
| The same with `--from` at the ledger's end | 0.25, 0.27, 0.27 s | 3 |
| The outbox deleted, and the process killed every 7 s | 46 s, in 7 starts | 1 |

The three full runs and the one that was killed wrote the same 165,063 bytes.

**My wrong guess** was that the search of commitments is the cost, and that reading a member's own trades is small beside it. It is the other way round. A
commitment takes 4 µs, and a trade that is read takes three calls: a look-up, the read, and the confirmation of an old epoch's block. With eight at a time, that came to about 150 a second.
Worse, the members' own trades together are the whole ledger, so the fleet would have read all of it in one hour, even with `--from`. I found this only by
running it on a ledger of some size. Now a slip's word is taken when it is the only claim on its mark, and a trade is read only if no slip names it, if it may be written off, or if its mark has several.

That still leaves a member whose trades had no reference, or who has pruned its slips. One with 200,000 keyless trades got through 37,000 positions in five minutes, and
`dev start` then gave up by its overall timeout, although the search was moving. That timeout now bounds each call. Such trades cannot be passed over unread, because a marked trade of
e4252846 has a dated ID, like a keyless one. Reading them from the block in hand would save two calls of three, and is not built. `--from` avoids it.

## What the design lacked

- **A key that is lost during the step, and found later.** The list then lacks that card's marks. Once the seed is back, the rule of retired cards passes, and the order would double. So the
  list names the cards that it has not searched, and counts as missing while the profile holds one of them (`TestAKeyThatIsFoundAgainNeedsAnotherUpgrade`).
- **A list that never changes** would make a forgotten `--outbox` final. The step may now run again, and takes the old list's entries as slips, so it only adds.
- **A kept draft beside a trade that binds.** The design stops only for two trades that bind. But a reference that was freed, and whose second order was in flight at the rise, has one trade
  and one unsaved draft. Its repeat would get the first order's receipt, so the step stops for that too.
- **A damaged slip** still shows its mark, in its name. If the search finds that mark, the damage is harmless, and otherwise the step stops.
- **Two steps at once,** as by the agent and by a person with `--outbox`. The first list is created exclusively, and the loser starts again from the winner's.

## The stored ledger of d4cfc1f8

It took four tries to get an office with returned trades, and volumes in `kept`. A node keeps volumes only for one that is already overdue when they are dropped, so the standby must leave three rounds earlier.
Hiding the archives under running nodes lost nothing. Removing them whole also removed the manifests, and then a member's search waits, write-off or not. So **the step needs the archives up,** or `--from`.
Removing only the columns lost nothing either, since dropped history stays in the log's last large segment. With segments of 64 KiB, 18 trades were written off and returned.
