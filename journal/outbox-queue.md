# The outbox is only a queue

## The problem

The outbox used to decide whether an order was new. So it kept a file for every order for ever, a list of uses, a stamp and the results of searches, and the agent kept a
second queue of files on top of it. Four cures of that design each bred new bugs ([316](bugs/316-a-disk-image-doubles-a-debt.md) and its kin). With
[order keys](../docs/spec/order-keys.md) the ledger decides, and what is left for a file is small: remember the orders that have no answer yet.

## What it costs

These are the calls that name a file under `outbox` or `agent`, counted by `strace` on a real agent beside four dealers, in one run each. The counts of one order at a time do not vary.

| For each order | d4cfc1f8, one at a time | Now | d4cfc1f8, 32 at once | Now |
|---|---|---|---|---|
| Syncs | 8 | 1 | 8 | 0.35 |
| Files opened, or tried | 236 | 6 | 236 | 1.2 |
| All file calls | 568 | 70 | 564 | 16 |
| Files left after 424 orders | | | 429 | 2 |

The old build's 236 opens were mostly probes for a key's 48 spellings. Of the 70 calls that remain, 30 are the Go runtime's `fcntl` and `epoll_ctl` around each open, which is the price of
holding no descriptor. No time was measured.

The queue alone gives the single sync, and group commit gives the step from 1 to 0.35. An order that the SDK refuses takes two syncs. One that the agent has queued and that then fails takes two, and a third when its entry is removed.

## The design, and what else was weighed

Only the chosen design was built. The others were set aside by argument.

**One log, and not a file for each waiting order.** A file needs a sync of itself and one of its folder, and neither can be shared with another order.
SQLite and Pebble would do the job, but the SDK links neither, Pebble admits one process, and both keep descriptors open. A load test opens thousands of outboxes in one process.

**Erasing by key.** An answered order must leave no body. A tombstone leaves it until the next compaction, and needs room on a full disk. Overwriting the body with zeros can be torn, and then looks like damage.
So each record is sealed under a random secret in its own 64-byte header, which never lies across two sectors. Erasing is one atomic overwrite. The cipher's tag is the checksum, and a body can never pass for a header when a scan looks for the next one. This is no secrecy while the order waits, since the secret lies beside it.

**The erasure of an answered order is not synced.** If a power cut brings the order back, the ledger gives the same answer again. A refusal is different: its cause may pass, so it is synced before anyone hears of it.

**Processes share the file by a lock and a random head.** Every change first rewrites the head, so a handle that finds its own head and size knows that its index is right, and any other scans the headers again.
Reading only the tail was the first plan. It misses another process's erasures, and a backup that is copied over the file. The sync comes after the lock is let go, so a slow disk keeps nobody else out.

**A file has a head only once its name is durable.** Syncing the folder whenever a handle met a file anew would have cost each `sealed submit` a second sync. Compaction leaves the head blank, and the next writer syncs the folder.

**The disk is used by a worker that ends when nobody waits.** A caller can then keep its deadline beside a sync that hangs, and an idle outbox holds no goroutine.

**Damage is reported and never guessed away.** Only a record that runs past the file's end counts as torn. A stretch of zeros may be a torn write or a lost sector, so it is listed as `damaged`. That can be a false alarm after a power cut, which costs one repeat.

## What an order that waits may be

A body may depend on the parties' keys, and a function cannot be stored. The queue keeps the bytes with the two addresses that they were made for, and `Flush` refuses them for any others.
Calling the function with made-up addresses, to see whether it depends on them, was rejected because a caller's function may not expect those. The agent and package deal pass plain bytes, which follow new keys.

Another order under a waiting key is refused. But the waiting entry may come from a restored folder, and a copy must change no answer, so the ledger is asked first, for up to 3 s, and the refusal is not final.
Sending the waiting order first would always give a final answer. It was rejected because correcting an order would then save the wrong one.

## The agent

It keeps its schedule ([agent.md](agent.md)) and has no files for requests. Its jobs go by a record's serial and not by its key: otherwise a request that arrives as an earlier one under that key finishes would be handed the earlier one's receipt.

`DELETE` answers 409 while a withdrawal waits for the ledger, and not 202. Programs that were written for earlier builds take any 2xx there for "never saved". For the same reason a withdrawal that ends while nobody waits stays in the list, where an entry that vanishes means "saved".

**Which key an acceptance is saved under.** The first design saved it under the offer's own reference unless the caller's key was dated. A tester then bound two deals under the one key `buy-17`, by
retrying with a fresh quote, and withdrew a key whose acceptance was saved afterwards. The ledger can hold only one of two rules: one offer for a key, or one key for an offer. Losing the first doubles a deal, and losing the second only
saves a trade that counts for nothing. So the caller's key goes to the ledger, and the agent keeps the second rule in a file, as before, for keys with no time. Dated keys leave no file, and do without it.

## An offer whose key has no time

A deal's ID covers its expiry. If the request names none and its key has no time, only the agent's file held the first attempt's time, and a repeat after a lost disk was a second deal. Three ways were built, in this order.

1. **Keep the file, and call the rest a limit.** Every old program works, but a known way to double a bill stays.
2. **Refuse such an offer.** Nothing doubles, but both documented examples of the last release make exactly that request, and got 400.
3. **Let the ledger date the key.** The agent withdraws a key that follows from the offer's, and counts from that block's time. Old programs work and nothing doubles. It costs one trade that binds nobody, and such an offer can no longer be made in an outage. It had first been dismissed because an offer "saves nothing", which was the wrong thing to protect.

The third is kept. `deal.ProposeOnce` and `sealed deal offer --ref` are new, so they refuse, and teach the dated key.

## What failed

- The first scan let a later record replace an earlier one as soon as its key could be read. The simulated disk's first seed cut the power during a replacement, left the new key sound and the body torn, and the scan erased the acknowledged order. It now checks the body first.
- An order whose counterparty had replaced its keys kept the mended order from its key, though it could never be sent. An old test showed that. Such an entry is now refused first.
- A body that varies from call to call was saved, and its caller was then told `replayed` about its own trade. An old test showed that too.
- An erasure that had waited for the lock finished after its call had returned, and made a deleted folder's file again. A test's clean-up failed once in 20 runs for that. An erasure now makes no file.
- `damaged` was taken for a refusal, so a list of old references that was unreadable for two seconds failed every queued order. A tester showed that. Only an order's own record fails it now.
- An offer of a replaced key was refused in the order's `Body`, which also judges a saved trade, so a saved deal could be called expired. The refusal is in `Check` now, which runs only for an empty slot.

## Limits

A process that is stopped while it holds the lock keeps new orders out until their deadlines, where it used to hold up one order. Receipts and repeats are still given. The lock is held for a few writes, and across a sync only when a record is replaced or the file is tidied.
