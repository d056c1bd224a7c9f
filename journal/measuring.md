# Measuring without flattering the system

All runs here were single runs on a 32-core Xeon, shared with other work (load average 20 to 75), so they show causes and not capacity.
`short.json` is `workloads/peak.json` with its two phases cut to 3 s and 17 s.

## What the figures must not hide
- **Waits count from when a trade was due.** A load that waits for each answer slows down with the system, and then reports a good p99 for
  the few trades that it sent. A trade that is never saved counts as an endless wait; it is not left out.
- **Windows slide by a second.** With fixed windows, 12 slow trades on either side of an edge are 0.6% of each and vanish. A test has this case.
- **Percentiles are exact.** The history has every trade anyway, for the checker, so histograms would only add error. A window's p99 is taken
  from the tails of its ten sorted seconds.
- **Bodies are not kept.** Each is a stretch of an AES key stream, so the checker makes it again and compares SHA-256 with what the reader got.
  The record of 186,436 trades with their reads took 14 MB.

In a profile of the load at 1,000 trades a second on 64 dealers (`225ee69`), the lab's own code was under 2% of samples. Splitting was 57%.

## The load collapsed before the ledger did
The first version started each trade when it was due, up to 65,536 in flight. I had guessed that this bound was enough. With 4 dealers,
the gateways and the load all held to 8 cores, and 40,000 trades a second due:

```
taskset -c 24-31 sealed-lab run --workload short.json --dealers 4 --scale 2
```

| | Saved of 744,411 | Worst 5 s | Reads failed | Settlement behind | Load's µs a trade | Load's memory |
|---|---|---|---|---|---|---|
| Start when due (`225ee69`) | 174,279 in 79 s | 43 a second | 51,089 | 69 s | 2,226 | 9.4 GB |
| Start when the run queue is short (`65076bc`) | 177,607 in 50 s | 2,388 a second | 0 | 0.5 s | 868 | 2.8 GB |

Real controllers each have a CPU. Ours share Go's run queue, where a goroutine that holds a receipt stands behind tens of thousands that want to
split; the first version took 30 s even to notice its own deadline. Now the schedule is held back while more than 16 goroutines a core are
runnable. That hides nothing, since the clock runs from the due time, and `late_p99_ms` says how much of the wait it was.

The price: when the load shares its cores with the cluster, it cannot press on the gateways much harder than they save. A test of shedding
must give the load cores of its own.

## What that test found
Cluster on 2 cores, load on 8 others, 10,000 trades a second (`layout`, `start` and `load` under `taskset`; see docs/lab.md).

**Settlement stopped for good**, at position 10,131. It looked like starvation, and that was the first guess. But it stopped at the same
position after a restart with no load. A query for a batch of 1,024 trades is 4,171 bytes, and the link allowed 4,096. Only overload fills a
batch, so no earlier run had met one. Fixed in `e127c13`, with a test that holds the methods' limits against their formats' bounds.

**Saving falls to nearly nothing when starved gateways also relay reads.** It was [cured later](admission.md#when-reads-come-too). With the cluster on 4 cores, the load on 8 others and
20,000 trades a second due (`9c3c074`):

| | Saved of 372,552 | Best 10 s | Worst 5 s |
|---|---|---|---|
| 0.1 reads a trade | 123,560 | 6,084 a second | 8 a second |
| The same, with the SDK waiting longer after each `overloaded` (never committed) | 94,561 | 6,720 | 0 |
| No reads | all | 11,806 | 7,831 |
| No reads, waiting longer | all | 12,385 | 6,739, before the load ran out |

I had blamed the retries of refused trades, and longer waits did not help. Saving came back as the last reads finished, and the runs without reads,
which were overloaded only twice over, never sagged. The likely cause, not yet shown by a profile: a gateway takes on 4,096 reads at once whatever
its speed, and each that passes its 3 s is thrown away and sent again. The room for questions needs a window that follows the delay, as the one
for trades has.
