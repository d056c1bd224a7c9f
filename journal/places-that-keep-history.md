# Places that keep history

A drop is the one step by which a node deletes its copy of saved trades. Testers found four ways to have it drop into a place that would not keep them:
[an archive that depends on the one being left](bugs/1530-a-move-into-the-old-archive-lost-history.md), [a mistyped one](bugs/1531-a-mistyped-archive-took-the-only-copy.md),
[memory](bugs/1532-folders-in-memory-passed-for-disks.md) and [an unknown storage class](bugs/1533-an-unknown-storage-class-passed-for-readable.md).
Each check had listed what is known to be bad, and passed the rest. The node now refuses in each case, and names the setting that accepts that one risk. A shared place has no setting, since nobody wants one.

The options below were weighed by reading. Only the chosen ones were built.

## Two archives that share files

| Option | Outcome |
|---|---|
| Compare the entries' names | Kept, because it answers at the start and touches no mount. It misses links and second addresses. |
| More tokens, one in each folder of volumes | A link can be at any level, down to the file, and a bucket's key cannot delete tokens. |
| Refuse any link inside an archive | It refuses an operator who has moved old volumes to a larger disk, and misses second mounts. |
| Walk both trees at each look | At the peak an archive gains 600,000 volumes a year, and a look comes every 10 s. |
| Ask about each copy that is checked anyway | Chosen. The survey at each start visits every dropped file, and a drop reads its files back. |

One overlap is remembered, and makes both archives unsafe for as long as it exists. Its end begins a new survey, which finds the next. An archive that is away is not asked, or a move from a dead one would never end.

## A mistyped archive

A wrong, labelled folder and the right one, emptied, have the same contents. Only the name differs, and the mark beside the key already had the names.

| Option | Outcome |
|---|---|
| An identity file in the archive | It also tells two volumes at one path apart. But an emptied archive has lost it, so the refill that needs no operator today would need one. |
| Accept a new name if it already has every volume | That is a renamed mount, but it is also yesterday's scratch copy. |
| Call the archive unsafe, so that the node is not ready | Simplest. But every node of an operator who changes a host name would turn unready, and so would a stopped ledger that is opened at another path. |
| Stay ready, drop nothing, and keep the new name out of the mark | Chosen. The mark's format stays. |

The first idea was to accept any archive that the mark names. But the mark keeps old entries, so a stale config that names the archive from before a move would pass. Only the furthest entries count.
They are compared no further than the node has dropped, because a data folder that is rolled back lowers the present archive's entry.

That was not enough: the archive that was left tied with the new one until the next drop, and every entry tied after a wipe ([1550](bugs/1550-a-stale-config-took-the-only-copy.md)).
A rank by volumes cannot say which of two whole archives the operator has chosen. A flag for that would change the mark's format, so the mark now forgets the archive that was left.

## Memory

The data and key folders are judged once, at the start. An archive is judged with each look, since its mount may hang or come late.
`sealed dev start` adds the setting for unerasable file systems at every start. Doing that here would have hidden the very fault, a volume that is replaced by memory, so only the founding adds this one.

Judging only the folder that a setting names missed a mount beneath it ([1551](bugs/1551-memory-beneath-a-folder-passed.md)). The table of mounts would miss links, and an archive is too large to walk, so each copy is judged as it is listed.

## Storage classes

`INTELLIGENT_TIERING` is not on the list. It is readable by default, but a setting of the bucket that the nodes' key cannot read gives it tiers that must be restored.
`ARCHIVE` is readable at Google and frozen at Tencent, so only its operator can say.
