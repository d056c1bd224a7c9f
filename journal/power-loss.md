# Taking the power from 130 processes on one machine

"Saved trades survive any crash or restart" rests on each dealer syncing before it acknowledges, and on each voter syncing before it votes.
SIGKILL tests neither: the page cache outlives the process, so a node that never synced would pass. The lab needed a `power_loss` that drops
what a disk would, for the store's segments, Pebble's files, the records that are overwritten in place (the last vote, shredded secrets),
unsynced creations and renames, and CometBFT's log, which the engine writes past our file system interface. It had to run on real
processes, without root, and leave the timing of the run alone.

## Options

Only the last was built. The others were turned down on paper.

| Option | Why not |
|---|---|
| A block device that drops writes (dm-flakey, dm-log-writes), or a FUSE file system with its own cache (LazyFS) | The truest, and it would see the engine's log too. It needs privileges that a CI job or a new user lacks, and a mount for each of up to 600 nodes. |
| Pebble's crashable in-memory file system | The store's own tests use it. In a process it puts all history in memory, makes syncs free, and dies with the process that it should outlive. |
| Hold writes back in memory until a sync | Then every `kill` is a power loss too, and the case between them is never tested: a process that restarts, reads what its last life left unsynced, and builds on it. |
| Track durable lengths in memory, and have the process undo its own writes and die | It can die only where the wrapper lets it, and not while paused. It forgets what an earlier life left unsynced. |
| **Write through, keep an undo journal on disk, and undo from outside after SIGKILL** (104f659) | Chosen. |

## How it works

`internal/lab/power` wraps the node's file system. A change is entered before it is made and a sync after it returns, so a kill between the two
loses more, never less. An append needs no entry: the length at the last sync says it all. An overwrite enters the old bytes. A removed or
replaced file is moved beside the journal until its directory is synced. Files go by inode, because `disk.Replace` overwrites the old file
after it has lost its name. A sync covers only what had been written when it began, which matters because the store appends during a sync.

The engine reports its log's durable length before each vote (`order.SyncObserver`), and a cut truncates the log to that.

`TestAgainstModel` runs random operations on the wrapper and on Pebble's model side by side, through kills and repeated cuts, and compares
every file: 100 seeds of 120 steps.

## Cost

`go test ./internal/lab/power ./internal/lab/cable -run - -bench . -count 3`, on a 32-core Xeon that other work kept more than busy:

| | Three runs |
|---|---|
| One journal entry, which is all that a sync adds | 1.8, 4.3, 7.6 µs |
| Append 16 KB and sync, with the journal | 2.2, 2.3, 3.1 ms |
| The same without | 2.4, 18, 115 ms (the disk was shared) |
| The socket wrapper, for a write while no fault is on | 32, 38, 43 ns |

The journal is kept only if the workload has a `power_loss`. Otherwise a node writes straight to the real file system.

## What a cut takes

Less than I expected. With 16 dealers at 50 trades a second, most nodes lost 22 bytes: the witness record that the segment log appends after
each sync. Everything else is synced within a few milliseconds of being written, and a cut seldom falls in between. While other work
made the disk slow, cuts took up to 97 KB from a node. So a passing `blackout` on a quick disk shows mainly that recovery works and that
no sync is missing altogether. It is weak evidence against a sync that merely comes a moment late; for that, see the planted bugs in
[the promises](../docs/promises.md).

## What it does not model

- Unsynced bytes all vanish. Torn and partly kept writes are left to the tests of `internal/storage/store/segment` and `internal/storage/store`.
- The engine's logs are created and removed outside the wrapper, so a removed one never comes back.
- The journal grows for as long as the node is tracked, and holds overwritten bytes, erased secrets among them. It lies outside the node's
  folder, and is for lab clusters only.

## The same choice for the network

Partitions and delays were first planned as a wrapper on `peer.Network`, failing calls to the far side. That would have skipped the code that
a partition tests: noticing a silent peer, backing off and dialling again. They sit beneath TLS instead (`internal/lab/cable`), where a cut
connection just goes quiet. It shows: a 3 s partition, shorter than the 4 s in which a silent link is given up, healed in 94 ms, and a 15 s one
in 2.4 s, because a dial into the cut has to time out first.
