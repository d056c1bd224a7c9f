# What is kept for nodes that are away

## The problem

Testers, all models, showed three ways in which an honest node that was away is of no use when it returns.
It cannot get its blocks while the archives are down ([406](bugs/406-a-returning-dealer-needs-an-archive.md)), or its columns once the spares
are dropped ([89](bugs/89-dealers-that-were-away.md)), or the last columns before its draw ([90](bugs/90-last-batches-before-a-draw.md)).
In the first two, the other nodes had thrown the data away with most of their disks empty.

## Blocks

| Design | Verdict |
|---|---|
| Drop nothing that a sitting dealer still needs | One liar could fill every disk. |
| Raise `hot_volumes` | Every node would need that room always, and history cannot give way when a disk fills. |
| Keep each volume's table and IDs on the disk | 27 more bytes a trade, which doubles a node's growth. |
| Serve the IDs from the index, and let the node skip ahead | It would cure wiped nodes too. But it needs a new message, a store that skips without losing the columns that it has yet to archive, and a vote and an offer while volumes are owed, which H8 forbids. Not built. |
| **Keep dropped volumes in idle room while a node is overdue** | Built. |

The ledger already shows who has missed a round, so no message is new. At first that alone decided, and after two quick rounds healthy standbys that had yet to rekey passed for absent. Such a node is now asked for its height before a drop.
The kept files are an archive's, in the folder `kept`, and reads check them alike.
They prove nothing about the archive, and no failure there holds up a drop. For want of room the longest absence is given up, so a dead node costs nothing after that, until a restart.
A liar can make every node use the room, and no more.

## What no design can do

Let f dealers have received nothing about some trades, and let them and one more be the t in reach. That one must then hold all of those trades' ciphertext.
It may be any of the others, so each must. The f may be away for any time, or be standbys that are drawn after a year, and no node can tell them from liars, so saving cannot wait for them.
So a read from any t honest dealers, whatever they have missed, needs every dealer to keep the whole ciphertext without bound, which is 22 times its column.

Within a bound the only choice is how much room to lend. Spares now get half of the idle disk, where they had a sixteenth.

For bug 90, having winners wait for every column changed nothing in its test. Passing a dealer's spares to its successor would cure that test, but not a standby that merely lags behind a dealer which signed.
It would also move up to 0.7 GB a seat at each handover, so it was not built.
