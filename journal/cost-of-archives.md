# What archives cost

**The radix sort, the reserved room and xxHash are [not in the code](refused-work.md).**

## The problem

With [archives](archive.md) the grid's `peak` had a p99 of 1.4 s in place of 0.76, and standbys took 3.6 ms of CPU for a trade in place of 1.6.
While every archive was away, saving [nearly stopped](check-of-653d9eb.md#what-was-missed). Refills took minutes. Nothing had been profiled.

"Before" is commit e4252846. Unless a figure says otherwise, it is from a 32-core EPYC that other work shared, at a load average of 70 to 100.

## Packing

We expected packing itself to be the cost. It was not. In the profile of a standby that had an archive to itself, putting files took over half of its CPU, and packing about a twentieth. That run had four seats, so its columns were large.
On the grid each machine had its own folders, so nearly every node put every file, where siblings with one bucket put a common file once among sixty. The extra 2 ms are 3.7 µs for each standby, and packing and both puts came to 3.6.

`BenchmarkVolume` in `make measure-archive` takes one full volume of the peak's blocks, through a folder. These are nanoseconds a trade, in three runs by turns. A put includes its sync.

| Step | Who | Bytes a trade | Before | After | One SHA-256 of those bytes |
|---|---|---|---|---|---|
| Pack | Every node | 146 | 842, 896, 904 | 356, 443, 453 | 98 |
| Put the common file, which packs it again | One of an operator's nodes | 146 | 1,456, 1,588, 2,206 | 734, 885, 1,346 | 98 |
| Put a seat's file | One of a pool's | 104 | 822, 1,129, 1,183 | 612, 702, 874 | 64 |
| Read both back and check their pages | Every node | 250 | Unchanged | 273 to 297 | 162 |

The last row leaves out the comparison of columns with the log's.
Packing must also read the log and compute the IDs, which by the profile take about 75 and 50 ns. So its floor is about 220 ns before any sorting, and it is now at twice that, where it was at four times.

| Change | Its own gain |
|---|---|
| An in-place radix sort of the IDs | From 896 to 541 ns. It also writes each run before it sorts the next, so the sort is paced like the rest, and is no longer one burst |
| Room for the IDs is reserved by the last volume's size | From 541 to 443 ns, and half of the garbage |
| A file's size is found without hashing it, values are encoded into one buffer, and a folder names a copy by xxHash in place of SHA-256 | A seat's put fell from 1,129 to 702 ns. These three were not timed apart |
| Founding nodes [no longer all dial each other](bugs/242-founding-nodes-dialled-each-other.md) | With 144 nodes, one run each: 50 open files a node in place of 323, and 34 s of CPU to start in place of 87. Idle links took next to no CPU, though we had suspected them |
| Nodes finish a volume over 40 µs for each of its trades | Not timed. The span was a tenth of `drop_wait_seconds`, or 0.3 s in the lab, so all 600 sorted together. It is now four fifths of the time until the peak's next volume |

The loops also rest while a dealer has live batches. They take none of the pacer's turns, since any step may wait for an archive, and a handover's work would then wait too.

Not done: hashing 16 pages at once, which could save 50 ns at most; and keeping the first packing for the put, which needs 150 MB of memory or of a disk that may be full.

[The grid](grid.md) was then run with one shared bucket. Both the code and the set-up had changed, so that run does not say what each gave.

We also tried one machine of its own: `peak` at 4,000 a second for 35 s on 64 nodes, by turns without archives and with them. Its host took 23 to 49% of its CPU, and all six runs were overloaded.
Dealers took 16.3, 5.6 and 4.8 ms a trade without, and 9.2, 4.8 and 5.3 with. **That shows nothing,** and was not repeated.

## While every archive is away

The first account blamed the refill. But saving was slow for the whole absence, when next to nothing could be refilled. The cost was [searches that failed](bugs/240-a-refill-searched-without-pause.md).
These runs are the promise check's two scenes of archives, with 16 dealers, 32 nodes and 100 trades a second on four cores.

| | Seed | Load average | Two handovers without archives took | Median save in each 10 s of those | Worst p99 | Verdict |
|---|---|---|---|---|---|---|
| Before | 1799424503 | 170 to 290 | 152 s | 1.2 to 6.5 s | 10.9 s | **P19 broken** |
| After | 1799424503 | About 90 | 37 s | 0.15 to 0.88 s | 4.2 s | Held |
| After, with the later changes below | 1799431001 | About 100 | 40 s | 0.11 to 0.34 s | 0.93 s | Held |

The first run had the busiest machine, so the table overstates the gain. In simulated time, a node made 18,676 searches in 100 minutes, and now makes under 40.
Saves are still slower for the first ten seconds, while the pauses grow, a handover runs, and members repeat their old reads.

A refill also has a fetcher of its own now. Its answers come from other nodes' archives, and a slow one would have shrunk the window for a winner's columns. That was found by reading, and no test shows it.

## Refilling

[Bug 241](bugs/241-siblings-refilled-the-same-files.md) lists the causes. On one running ledger of 31 dealers and 62 nodes, with 18 volumes of 1,024 trades dropped, an operator's eight nodes were wiped together with their archive. They were started from each build by turns.

| | Until all had their volumes | CPU of the eight | CPU of all others |
|---|---|---|---|
| Before | 6.3, 6.5, 6.6 and 7.0 s | 20 to 21 s | 25 to 27 s |
| Runs, bundles, and an order for each sibling | 5.9 s | 8.0 s | 11.6 s |
| And a node lists a file before its own turn, so it sees a sibling's common file sooner | 4.4, 4.4 and 4.8 s | 8.3 to 8.4 s | 11 to 12 s |

The 108 files were put 108 to 115 times. The 126 s on separate machines and the 180 s at 64 dealers were not measured again here.

- **Copying pages** from another node would be cheaper still for a common file. It needs both to have the same `volume_trades`, so runs of blocks would have had to stay as a second way. A run needs only its last seal checked.
- **Another model found** that a liar could send true blocks without their manifests, and make each cost a round trip. Such a sender is now asked last.
- **Two of the new tests were flaky at first.** One counted chance meetings over too few files. The other found that a listing removed a sibling's new draft, which in the simulated disk has no time yet.

**A wiped dealer still does not vote until its archive has its volumes.** We considered letting it. But its operator would then stop counting it among the 21, while its seat holds no old trade. So that one vote does wait for an archive, or for its refill.
