# Attacks on volumes, archives and snapshots

A model that wrote none of [this code](archive.md) tried to lose a saved trade, to get a wrong answer, and to have a trade opened for a stranger.
It read the code, wrote tests for what it suspected, and ran real processes.

## Faults

| Bug | What went wrong |
|---|---|
| [216](bugs/216-index-ahead-of-its-base.md) | An index from after a drop, with a base from before it, gave wrong heights and denied entries. |
| [217](bugs/217-junk-hid-a-true-copy.md) | A sibling's flood of junk made a true file unreadable for good. |
| [218](bugs/218-empty-archive-looked-filled.md) | The guide's test for moving to a new archive passed while that was empty. |
| [219](bugs/219-borrowed-history-counted-as-held.md) | A node with a pool mate's history claimed volumes that its archive lacked. |
| [220](bugs/220-catalogue-of-other-volumes.md) | Another node's catalogue would have left IDs out of a rebuilt index. |

Three of them have one cause: two files must agree, each has its checksum, and nothing compared them. The tests of a loss of power could not find that, since a crash keeps the order of synced writes.

[Bug 222](bugs/222-abandoned-reads-swamped-an-archive.md) came from a workload: `blackout` at 3% of its rate, with its faults scaled to 16 dealers, 20 nodes, four operators, versitygw and volumes of 512 trades.
Reads that were given up swamped the archive, and 124 of the last 200 reads failed. After the fix the same run broke no promise, and rebuilt all 200.
Neither run says anything about speed: the load average was 200 to 400, and the disk often stalled.

## What held

Ten nodes in seven seats, with four operators, folders as archives, rounds of 8 s, and 120,550 trades in 227 volumes. After each fault a program took up to 100 saved trades by chance. It read
and looked up each, sent its draft again, and asked for it as a stranger. No body or position was ever wrong, no trade was denied or saved twice, and no stranger read one.

| Fault | Result |
|---|---|
| Kills of single nodes under load, and of all at once | All answers came. |
| A wiped node, one with no index, and a wiped one with no archive, together | All three were ready 10 s after their start. |
| An old data folder | All answers came. |
| A node wiped together with its archive | It reported missing columns until it had refilled that. |
| A changed `volume_trades`, and then a wipe | It joined. |
| Every archive an empty mount point, and the office's books gone | Old reads, `settle`, `statement`, `find`, `log` and `audit` failed as `unavailable`, and none was short. Saving, `decrees` and `anchor` went on. |
| The archives back | Settlement had all 120,550 trades. |
| Two operators' archives swapped | All answers came, and the nodes counted their volumes as lost. |
| `mend` after drops, with and without an index | It found nothing lacking, and the node started. |
| Both nodes of two seats wiped in a blackout | They joined, and settlement was whole. |

With the archives whole, `log`, `audit`, `anchor`, `prove`, `find`, `inbox`, `settle --since` and `settle --check-all` all worked over dropped history.

`make search ARGS=-archives` is new. With four seats, 52 storms (2,631 outages) and 80 trials with liars broke no promise. Its trials are short: four storms
had 23 drops and no join from a snapshot. False snapshots were attacked only by reading, and by the author's test.

## Seen and left

- **A join synced a table for each volume.** While the disk stalled, 227 small volumes took 110 s, where they had taken seconds. Its author has since had many small volumes indexed at once; that was not timed here.
- **An empty mount point** was first put down here as harmless, since this trial of it lost nothing. The promise check then lost a volume in that way ([bug 224](bugs/224-dropped-into-a-bare-mount-point.md)).
- **A listing stops at 100,000 versions, the latest first.** So many from a bad sibling hide a true copy until the bucket's owner deletes them. (By reading.)
- **Spares last by rounds, and volumes by epochs.** After two renewals a dealer may drop a batch's manifest, and can then no longer use its spares for that batch. The absent dealer needs t holders instead. (By reading.)
- **A node that owes volumes heeds no write-off that is still to be ordered,** and does not list their positions as stuck. If more than f dealers owe volumes that no archive has, nobody can order the write-off. (By reading.)
- **Old queries are hedged as early as recent ones,** so a slow archive still gets more requests than it needs.
- `inbox` prints 60 to 100 trades a second, recent or archived.

Not tried: added, moved and retired nodes; a full or read-only archive under real processes; and the cost to a node with no archive, which a crowded machine cannot show.
