# Suspected losses and halts of nodes and archives

Each row was listed at e4252846 or by a tester, all models, and was judged on the code after 17d051ca. Runs had four dealers as real processes, unless the row says otherwise.

## Rows

| Suspicion | Verdict | Evidence |
|---|---|---|
| Damage that nothing has read | Open as [96](bugs/96-every-copy-lost.md) | No new attempt. A pass that read nothing no longer counts ([540](bugs/540-a-scrub-that-read-nothing.md)). |
| An operator's nodes share one archive | A limit | Not run. Fewer than t columns rebuild nothing, and a second archive is the remedy. |
| 100,000 versions hide a file | Fixed as 393 | Not run again. |
| A rollback by one block makes no debt | Fixed as 271 | Not run again. |
| An emptied bucket is slow to fill, or its versions expire | Not reproduced | All files of 85 volumes were removed under a running node. It was not ready after 0.4 s, and whole and ready after 24 s. |
| A bucket loses its latest writes, or is full or read-only | Fixed as 388, 389, 399 and [538](bugs/538-full-archives-stopped-handovers.md) | The testers' cases of read-only and full archives were run again. `one_machine.py` at full size was not. |
| An `unconfirmed` write-off is ordered later (119) | Not reproduced as a harm | One was applied with no quorum, which returned 12 s later. It was not ordered, since dealers keep a decree for 10 s. Applied again, it was; after a wipe of each node and a handover, every trade was read and settled. Whoever holds the signed file can apply it until it expires, as `unconfirmed` says. |
| `status` calls healthy standbys silent (175), and those of 8315baf | Fixed as [535](bugs/535-status-crowded-its-link.md) | |
| Puts carry no checksum | Fixed as [531](bugs/531-puts-without-a-checksum.md) | |
| A standby's reply is not made by its key | Fixed as [530](bugs/530-a-standby-only-stated-its-id.md) | |
| `replace-node` admits an operator twice | Fixed as [537](bugs/537-an-heir-under-a-second-name.md) | |
| Broken replies condemn good copies | No loss | The tester's case counted no false copy, and left every file intact. The node still put 6 needless copies. |
| A founder that starts late replays | Fixed as [580](bugs/580-silence-passed-for-the-founding.md) | |
| A dealer that returns with only its `key` has `/readyz` 200, and no share | Fixed as [576](bugs/576-ready-with-no-vault-share.md) | |
| The scrub never runs under a false clock | The case's own fault | A node now starts itself again to erase its memory, and so leaves the emulator that fakes its clock. With that `GODEBUG` in the environment, the unchanged case found all 56 damaged files in each of three weeks. |
| A refill or a bad sibling leaves out a batch whose first entry counts nothing, or is alone written off | Fixed as 385 | The tester's case was run again. By reading, `checkOmission` judges every copy by all of a batch's positions. |
| A refill never asks retired nodes | Fixed as 394 | The tester's case was run again. |
| Shredding retired dealers on `/readyz` and `stocked` loses trades | Not reproduced | `retire-node` was refused until the heirs were ready. All 35 trades were then read without the old nodes. |
| `replace-node` leaves a pool an heir with no columns | No loss | Three pools of four were so left on a slow link. A round that was called at once did not complete, and the old dealers sat on. One called when the heirs were ready did, and all 35 trades were read. |
| A late winner that is reinstalled from its `spare` does not abstain | Fixed with [925](bugs/925-late-mounts-forked-the-order.md) | A start with neither key nor watermark now counts as a lost watermark. That start has a test, and the reinstall itself was not run. |
| A file system of size 0 passes for full | Fixed before | By reading. |
| A read-only data volume is blamed on another process | The message is mended | Not run. The node still does not start there. |
| Owed volumes that nobody can write off | Fixed as 405 and [532](bugs/532-lost-volumes-were-not-stuck.md) | Also run with one dealer wiped. |
| A dealer cannot return while archives are down; spares are dropped; new dealers lack batches | 406 and 89 are narrowed, and 90 is open | [What is kept for absent nodes](absent-nodes.md). |
| Winners that missed the notice serve nothing | Fixed before | The tester's case and its control pass. |
| A manifest is dropped after two renewals | Fixed as [533](bugs/533-spares-without-their-manifest.md) | In simulation only. |
| Saving stalls for 20 s while archives refill | Traced and fixed as [240](bugs/240-a-refill-searched-without-pause.md) | `archives-away` at 7 dealers saved 184 trades a second meanwhile, and P19 and P56 held. |
| A winner a whole epoch behind misses its summons | Not reproduced | A pool of four was paused through one handover and the next draw. Five times of five, all dealers of the new round were ready within a second of its return. The lookout asks any stranger that calls in a node's name. Lying mates were not played. |
| A failed write ends a node (44) | As promised (P19) | Its next start is read-only. Not run again. |
| A refill fills the disk beneath a mount point (225) | Fixed before | The tester's case passes. |
| Queued copies are rebuilt (261) | Open | No new attempt. It needs `make test-narrow`, and more cores than were free. |
| A slow node drags out `audit`, and a flood stops it (84) | A limit, and bug 69 | By reading, a silent node ends the audit with `unavailable`. Not run. |
| A search that heard no quorum, or an unmounted archive's "not held", counts towards giving a volume up | Fixed as [704](bugs/704-a-bare-mount-point-was-evidence.md) | By reading, a search that heard no quorum lists no batch. It excuses a node only from a volume that the authority has written off whole, and the node goes on searching. |
| An archive loses a few files under a running node, which stays ready | No loss | One file of 21 volumes was removed. The node stayed ready for 40 s, until a probe met it, and then put it back. All 200 trades were read. With a long history only the weekly scrub finds it, as P27 allows. |
| A node of e4252846 that lacks columns lets its mate retire | Fixed as [702](bugs/702-an-earlier-node-let-its-mate-retire.md) | |
| `SealedBuildTooOld` pages for gateways of e4252846 once version 3 is allowed | Fixed as [703](bugs/703-a-page-for-a-gateway-that-works.md) | |
| A ledger of an unreleased build does not open | As meant (404) | The refusal names the cause and the remedy. |

## Should a node be ready beside a loss that nobody can mend?

Three of the testers' cases remove a volume's columns from the archives, and then wait for `/readyz` before they write the trades off.
They could do so only because e4252846 was ready with a known hole, which is bug 389.

| Rule | Those cases | Price |
|---|---|---|
| Ready once a quorum of seats has said that it lacks the batch too ([a sketch](prototypes/ready-beside-a-lost-batch.patch)) | Two pass unchanged. The third lost no trade in its one run | P27 and N126 become false. `/readyz` would say yes just when one more lost disk is final. |
| **Not ready until the write-off** | They stop in their set-up. All three pass if they wait for `caught_up` | No node is ready until the authority acts. Saving, reading and handovers go on. |

The second stays. The way back was the real gap, since `status` named no position ([532](bugs/532-lost-volumes-were-not-stuck.md)).

A second developer judged that anew, and agrees. In two of the cases the batch is not lost at all: a holder is down, or the files come back.
No node can tell that from a loss, so even a rule that hears every seat would take unknown for yes. And P27 says in so many words that a node with a known hole is not ready.

## Tests that had become weaker

- The six tests that use `remnant` now run twice: beside peers that answer, and beside peers that are cut off. In the second, a write-off waives nothing.
- The archive's scrub is tested on both schedules.
- A dealer may hear 33 first notes, where e4252846 gave each exactly 10. That follows from sending them to the next proposers, and is a real cost for eight dealers.
  In return a phase takes 192 links in place of 640. A new test pins that, and that no block gets over 11 notes. Going back to 10 would spread a phase over 20 blocks.
- `TestSparesGiveWayAsTheDiskFills` was weaker. Its limit was the product's own constant, and once that was a half, its spares fitted from the start, so no write met a full cap. It now states the half itself, has its former caps in bytes, and checks after every write.
- `hideOutcome` keeps a decided block from three dealers. Once gateways fed dealers after any short read, they got it that way, and rightly served a grant that `TestVotersDoNotDenyAGrantThatMayBeInForce` wants undecided. It failed in 6 runs of 12. The fault now covers that method too, and no assertion changed.
