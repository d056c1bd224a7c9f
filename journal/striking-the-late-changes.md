# Striking the changes that had only been read

**The problem.** The archiver's planner, short receipts, confirmations in lists, the committee's lease and the fixes of bugs 960, 1260 and 1261 had tests, but no fault had been aimed at them on real processes.
A model that wrote none of them read the code behind each promise, and then aimed faults at 5ec85734. Clusters had four dealers, or seven where liars took part, on three busy cores.
Each case ran once unless this entry says otherwise, so a rare race would not have shown.

**Nothing was lost, forged, forked, leaked or missed.** One sentence of the manual was out of date, and the fix of bug 1260 remains unstruck.

## The archiver's planner

Twenty nodes each had a bucket of their own in a mock S3 store, with one fault. A node had to drop nothing while its fault lasted, and to drop all four old volumes afterwards.
The store knew which of its copies were true. Two handovers and a read of every trade followed. This ran three times, the first time without the flipped tables.

| The store | Dropped during the fault |
|---|---|
| Has no fault, as a control | All |
| Answers 503 to 30% of requests, or hides every file behind a delete marker | All, with true copies |
| Answers 503 to every put, read, listing, request for its rules, or trial of a deletion | None |
| Forgets a file after 2.5 s, where the wait is 3 s | None |
| Replaces a file by junk once it has been read, or loses it between the reading and the drop | None |
| Flips one bit of each file, or cuts off its last byte | None |
| Dates its files for deletion, gives no versions, or gains a rule whose first of two transitions freezes them | None |
| Has no fault, and the node is killed at its 10th request, then at the 17th of its next life, and so on | All, with true copies |
| Forgets, beside those kills | None |

The node refused the rule with two transitions, though [the guide](../docs/archive.md) still said that it sees only the last. That sentence is gone.

**A flipped bit can pass the reading back, and does no harm.** The first run reported a drop without a true copy. A further run flipped only the tables of the files, and every copy that passed had its flip in the first page's first key.
A table of seals or columns has no known root, and a key that is too low still leads every look-up to its page. The pages have hashes, and every value is checked. The last run counted such a copy as true.

**A mistyped folder that has the label.** After their first drops, some of the four nodes were restarted on an empty folder, and one was killed six times while more history aged. The typo was then mended, and that folder deleted.

| Nodes with the typo | Outcome |
|---|---|
| 2 | They refilled it and dropped into it. Afterwards they refilled their true archives, and those two alone served all 80 trades. |
| 4 | Nothing more was dropped, and trades were saved. Handovers waited, as the guide says, until the typo was mended. All 80 trades were read. |
| 3 | They refilled it and dropped five more volumes into it. Deleting three archives of four is more than the ledger tolerates, and the next handover did not end in two minutes. |

We had expected three nodes to be refused like four, since one seat cannot refill another. Most likely the nodes still served their dropped columns, because the whole of that small history lay in one segment, which had not been freed.
With trades of 60 KB, whose segments were freed, each node made only 16 files again in 8 s, which fits the two files of each volume that hold no columns.
So the check for a wrong archive is weaker while the first volume's segment is on the disk. The files are in the folder that the config names, and are lost only if the operators delete them.

**Thirteen older scripts against the archiver** were run again, and eleven passed at once. One could not age its 360 volumes in time beside the others, and passed later.
The script of [bug 386](bugs/386-a-hung-mount-keeps-a-node-down.md) failed once: a restarted dealer wrote one line and did not catch up, and its log was not kept.
Twelve further runs with the log shown on failure all passed. A node that finds its port in use writes exactly one line, and the script waits only 0.2 s after a kill, so that is the likely cause. It is not proven.

## A second signature after a lost watermark

The history of [bug 960](bugs/960-an-abstention-stops-at-the-epochs-end.md) was played on real processes. All nodes were copied during a notice, early in the next epoch, and later in it.
The winner went back to the first copy without its watermark. It met the old dealers one at a time, so that they could not close the epoch, and then one dealer from early in the new epoch.

It did not vote in 25 s. Once the present dealers were back, a trade was saved that needed its vote. **A build in which `Place.Bounds` always holds voted again,** so the case does reach the fix.

## Short receipts, and confirmations in lists

Two runs of the lab had 30 real clients make 1,102 deals and hear of them, with a read of one of the oldest trades for each deal. Two of seven dealers were forgers, and there were two handovers, one with a new audit key.
One of two gateways was a counterfeiter in the first run and a tamperer in the second. Both passed every check, and none of 1,051 reads failed in either. The clients refused 88 false receipts in the first.

By reading, the digests that stand in for a certificate and a batch's header cover all their bytes, so a dealer cannot have a gateway relay what members would refuse.
A confirmation that names a trade does not decode, so one member cannot spoil the list that it shares with others.

## Silent gateways, and keys with no time

Two gateways were paused in turn, ten times, sometimes beside a paused dealer, and through five handovers. An agent saved 60 trades and repeated old keys, and the counterparty read old trades.
Each was saved once, and the slowest took 0.8 s. So the longer absences of [bug 1261](bugs/1261-one-silence-bound-a-member-to-a-gateway.md) do not keep a member from a gateway that it needs. The liar's hours were not played.

**The attempt on bug 1260 shows nothing.** It takes 2²⁷ trades, so the gateway was built to count every ledger as long. One member kept 8,000 calls open against dealers that ran a ninth of the time.
A quiet member's keys with no time were saved within 4.7 s, but with the fix taken out they were saved too, within 7.4 s. The window never shrank, so trades were probably never rationed for long.

## Watchers

Four members followed two offices while 890 trades were made and 266 deals were cancelled or voided. Each of these steps was followed by a handover, and by one more watcher that began from nothing.

1. The office in use was paused.
2. The other was restored from an old backup.
3. That one was killed, and the first woke.
4. An office had old tables beside new proofs, and the other was killed.
5. An office had another's old proofs beside new tables, and the other was killed.
6. The only office was empty, and ran for 2% of the time.
7. The other came back.

All eleven watchers heard exactly what the listing has, once and in order. Each was told of every ending, and none was shown a deal as live that had ended before it began.
A run of the lab with four sites also passed, in which one site was paused through a handover and another had its disks rolled back through the next.

In three more runs the only office was paused, restored or emptied. Meanwhile an offer was accepted and expired, a member's key was replaced, and a handover passed.
The maker's agent never called that offer open or lapsed, the retired key heard of no later trade, and the new key heard of all 28.

## The lease

Three agents saved a trade, and the audit key was replaced. One then idled, one kept a watch, and one was paused. After 302 s each sent exactly one split, for the new committee.
After 5 s, as a control, the idle one and the paused one each sent two, as [the lease](the-committees-lease.md) allows. The TypeScript client's lease was only read.

## A second reading of two changes of tests

**516b5c13 is as strict as before.** `TestTypeScriptTakesNoForgedRefusal` now ends its read by an abort, two seconds after the first forgery, where it had a deadline. Both take the same line of `failover.ts`, so the error is chosen alike.
With a client that was made to accept an answer under the reader's key alone, the test failed with `not_authorized`.

**4cdc8ee0 is as strict as before,** by reading. It skips the TypeScript tests on real processes in the run over Connect. That setting reaches only the fake gateways, which none of those tests uses, and the run with frames still has them all.
Someone who sets `SEALED_TEST_WAY=connect` by hand now gets none of them. Neither the Makefile nor CI does.
