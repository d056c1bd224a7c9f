# What proves that an archive holds a volume

## The problem

Bugs 385 and 387 to 390 had one cause. Five places decided that a dropped volume was held: the mender's survey, a joined
node's search, the check before a drop, and two readings of the mark. Each said yes when it did not know. An operator
who waited for the guide's signs could destroy the last copy of a trade, and testers did so on real processes.

## The design

[`stock.go`](../internal/node/archiver/stock.go) keeps one record for each archive: how far it was ever read in full,
what the present survey has left, and each file's flaw. The survey, the scrub and the mender only bring evidence.
`owed.go` and the mender's own survey are gone.

There are three questions, because an archive that fails must hold up no save or handover (P56).

| The archive | Ready (`Whole`) | Offers keys (`Fit`) | Votes |
|---|---|---|---|
| Was never read by this node | No | No | Not in a new committee, or after a wipe |
| Is being surveyed | No | After 5 s | Yes |
| Is down, hung or unmounted | No | Yes | Yes |
| Lacks a file, other than one of seals | No | No | Yes |
| Lacks one that no seat supplies, or garbles what is put | No | Yes | Yes |
| Has had the file again for under a wait | No | Yes | Yes |

## Options

**How much a start reads.** All figures here are arithmetic. A quiet year is about 14,000 volumes, and a year at the peak 600,000.

| Option | Finds | Cost | |
|---|---|---|---|
| List, as before | Missing names | None with one archive | The bugs |
| A sample | A loss of everything | Constant | Misses the last files of a refill |
| Read everything | All | 3.6 TB for a quiet year, at each restart | A rolling upgrade would take weeks |
| Open every file, and read in full the latest 64 MiB and what was never read | Files that are gone, empty, zeroed or cut short | At 16 requests of 20 ms at once, a minute for a quiet year and 40 for one at the peak | Chosen |

Decay inside an old file is still the scrub's to find. Only readiness waits for a survey.

**Whether a known loss stops offers.** If it always did, one provider's fault would stop every handover. If it never did,
a committee could sit that cannot serve old trades. So it does for as long as a refill can help.

**A folder without its label.** The first version never counted one. But a folder that was emptied loses its label, and
its nodes are meant to heal unaided. So it counts for readiness if the mark shows that the labelled folder was read back:
either it is that folder, or the mount will bring all that back. It never counts for a move.

## Wrong guesses

- The mark's doubted volumes were first skipped by the survey. A restart then made a node with an empty archive fit until the mender's first poll. A new test caught that.
- The probe first opened files while the node still owed its volumes, which an older test forbids. It now only lists then.
- A refill waited 30 s on a hung old archive for each file, though its own survey was by then apart.

A tester, a model, then attacked the design on real processes, and found six faults. Five are fixed.

| What happened | Fix | Test |
|---|---|---|
| A mount that was missing and then failed, or one lost file of seals on a read-only disk, stopped handovers | A failed look keeps the last verdict on the label. Seals do not count for offers | `TestAMountThatIsMissingAndThenFailsHoldsUpNoOffer`, `TestLostSealsHoldUpNoOffer` |
| Bug 386 returned within the hour, since another fix had `Locate` look at its path | Archives have a form that does not | `TestLoadingAConfigDoesNotLookAtAnArchive` |
| An old data folder voided the mark, so an archive that was down stopped saving | A mark that is ahead covers the whole catalogue | `TestAnOldDataFolderKeepsItsMark` |
| A refill of a bare mount point filled the data's disk, which is what bug 225 had left | A folder without its label leaves a quarter of its disk free, or 16 GiB | `TestABareMountPointDoesNotFillTheDiskBeneath` |
| A restart cut a move's wait short | A file that the mark doubts waits again, and so does any that is new to the node during a move. The first alone passed its test, and not the tester's script, since the mark can lag | `TestARestartDoesNotCutAMovesWaitShort` |

## Other suspicions

| Suspicion | Outcome |
|---|---|
| A bucket that loses its latest writes, or is full or read-only | Played on real processes, with folders. Fixed as bugs 388, 389 and 399 |
| A second loss during a survey starts no other | Fixed, by reading |
| A put has no checksum | Fixed as bugs 388 and 531 |
| A lifecycle rule removes old versions | Not run. It would show as a loss |
| A node with no index waits 30 s for a hung first archive before it asks the second | Left. Its metrics now show the wait |
| Saving nearly stopped for 20 s while every archive refilled | Not traced. It was seen once, with 64 dealers |

## What is left

- An archive that has lost most of its columns and refuses them keeps its nodes from offering keys. That is meant.
- Evidence is up to 20 s old, and a loss of a few files under a running node waits for a probe, a read or the scrub.
- A sibling that surveys just after another has put a file counts it at once, except in a move.
- No survey was timed on more than a few hundred volumes.
