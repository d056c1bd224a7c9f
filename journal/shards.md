# Settlement in shards

## The problem

One settlement process stopped at about 45,000 trades a second on eight cores. It rebuilds every trade, splits it again and checks its signature, so it grows with the ledger's rate and nothing else does that on one machine.

## Options

| Option | Verdict |
|---|---|
| Ranges, by `--from` and `--to` | They already worked, and suit a backlog. At the ledger's tip only one range has work. |
| Each process takes every Nth entry | No batch is fetched twice. But a file does not say which entries there were, so a resumed run could not tell another shard's position from one that it had skipped, except by asking the ledger about each. |
| Each takes every Nth position | Every process would fetch every column. |
| **Each takes every Nth stripe of positions** | Chosen. Whose a position is follows from arithmetic. A file's gaps are found by the same bisection as before, on ranks within the shard. |

A batch that straddles two stripes is fetched by both shards. With 16,384 positions that is at most a sixteenth more bytes, and no more arithmetic. A longer stripe would add to the lag, since one process works through it alone: 16,384 take 0.36 s.
Every shard still fetches and checks every block and manifest, which is about 110 bytes a trade against 3,100.

## Merging

Lines keep their format, so a shard's file does not name its shard. `merge` therefore cannot tell a position that no grant covers from one whose file it was not given.
The first design passed over a gap once every file had gone beyond it. That would drop a quarter of the trades in silence when given three files of four. So it never passes a gap, and `--from` does.

The merged file is byte for byte that of a single process (`TestMergedShardsAreTheSingleFileHoweverTheyGrow`, and the transcript `shards.txt` on a running cluster).
`BenchmarkMerge` joined four files of 2 KB trades at 170,000 a second on a busy machine, with the sync. That is about 500 MB a second, so the disk binds there too.

## Through the command

Four dealers held 65,536 trades of 2 KB, on seven crowded cores. These are two runs of `sealed settle --out`, with the shards one after another, so they show how the work divides and not a combined rate.

| | CPU, s | Wall, s |
|---|---|---|
| One process | 5.1, 4.9 | 5.7, 5.7 |
| The first shard of four | 1.6, 1.5 | 2.7, 2.0 |
| Each other shard | 1.3 to 1.7 | 0.5 to 0.9 |
| `merge`, whose file was the single process's | 0.7, 0.4 | 0.7, 0.6 |

So a shard costs 30% of the whole. Why the ledger's first stripe waits 1.5 s longer was not traced. A third of the CPU is the kernel's. The command writes and checks its file at each line.

The office and the lab's own settlement do not use shards.
