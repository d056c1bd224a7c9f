# 20,000 a second on separate machines

The set-up is that of [docs/performance.md](../docs/performance.md): 64 four-core VMs for the nodes, and eight-core ones for six gateways, the load and settlement.
They share hosts with strangers, and their traffic goes through tunnels that use their own cores. Every run is listed there, with its report.

The plain peak held at the first try (9c3c074, p99 of 813 ms), with each dealer using under one core. So did 600 nodes through two handovers. All the trouble
was under attack, and none of it had shown on one machine at a twentieth of the rate.

## `siege` collapsed, twice

It is the only workload with cheaters, liars, failed dealers and reads of old trades all at once. With 600 nodes:

| Commit | Saved of 2,312,740 | Longest gap | Largest dealer | What the profile showed |
|---|---|---|---|---|
| d1b9256 | 444,437 | 71 s | 4.6 GB | A dealer spent 79% of its time on look-ups and reads, most of it decoding and re-encoding whole blocks. |
| 1433b24 | Stopped by hand: a fifth of the rate by second 60 | | about 1 GB | On the machines of failed dealers, all nine standbys were busy at once. |
| 51c027f with af472cc | All; worst p99 5.2 s, at the handover | 1.3 s | 722 MB | |

**The first collapse.** A cheater's trade is accepted late or never, so a batch needed 3.5 certificates on average, each swollen with bitmaps of refusals. Blocks filled to their limit
of 256 KB. A read of an old trade loaded its whole block, at 22 dealers, to find one entry. Dealers slowed, so gateways hedged, and a slow look-up went to all 64. That load
outlived its cause: saving never came back while the load ran.

We had thought of a block as a few kilobytes, and of a read as one multiplication. Three changes followed:

- The store indexes each entry's allotment of positions, about 90 bytes, and a read never touches the block.
- A gateway waits 50 ms, not 20, for the acks that would spare it a second certificate. With the faults still on, one gateway then made 756 certificates for 577 batches.
- Reads yield to trades, and hedging follows the usual delay ([admission.md](admission.md)).

**The second.** A seat's standbys get their columns from its dealer. If that is dead, slow or lying, the column is rebuilt from 22 others. We had staggered the standbys by 400 ms so that
the first would rebuild and the rest copy. That works only while the first keeps up. Once it lagged, all nine rebuilt: by arithmetic 21 seats × 9 × 22 × 2 MB/s, or 8 GB/s, against
0.7 GB/s of trades.

| Option | Verdict |
|---|---|
| A longer stagger | Not built: it is the same bet on timing, lost later. |
| Gateways send a failed dealer's column to a standby | Not built: it costs the least, but cannot help with a dealer that acknowledges and then withholds. |
| **The batch's ID names one standby to rebuild it, and the others call it and wait** | Built. The waiting is the back-pressure, and the work spreads over the pool. |

With 128 nodes, `siege` then gave 4,760, 3,476 and 1,140 ms, at 98ac3ce, 05772c8 and d4d9393. The first two misses began before the first fault, so we cannot credit the last figure to any change.

## Smaller things

- **Memory followed bursts.** With GOGC at 300, a dealer reached 805 MB and a gateway 2.2 GB around handovers, though a heap profile showed about 30 MB live in a node. Garbage is now capped in
  bytes (d1b9256): 96 MB for a node, 384 for a gateway (256 since d06abd7). In the next runs with 64 nodes the peaks were 181 to 244 MB and under 900 MB.
- **Settlement fell 10 s behind in the storm** while using 1.3 of its 8 cores. An entry with a cheater's trade takes several round trips, and only 64 entries were in hand. With 256,
  bounded in bytes (106fe18), the lag was 0.7 s.
- **Settlement lagged by 5 or 6 s, again and again,** after we replaced some VMs. We took it for a regression, but the gateways' counters showed every abandoned call at one of the six, a new one. The SDK gave
  a gateway that answers other calls 5 s before it tried another, and a stream waits behind each entry. An entry now gets 2 s (d4d9393), and on the same machines the lag was 2.7 s.
- **Two misses were probably the load's own.** In `slow_dealer`'s first run the load began on trades up to 4.5 s late, with its five machines 60 to 70% busy and losing up to 12% to their hosts. We went to eight.
  The next run's spike came before its first fault, on VMs of which four stopped answering minutes later. Neither cause is proved, and both runs are reported. [spells.md](spells.md) takes this further.

## The ceiling

With 18 gateways and 24 load machines, and dealers pinned to 2, 4 and 8 cores (05772c8), 30,000 a second held on 2 cores, and 50,000 just missed on 4. Beyond that, ordering
stopped for seconds at a time, and more cores did not help.

We first blamed the hosts' disks. The kernel's counters ruled that out: no dealer had waited for its disk for more than 11 s in seven minutes. The profiles showed something of ours. In
the runs that broke, up to a fifth of a dealer's time went to index look-ups while it composed blocks, which is the one step that is not parallel. IDs are kept in memory by birth, in buckets
of 8 s, and a bucket was dropped two checkpoints after it began. A checkpoint comes every 262,144 trades. So past 33,000 a second a bucket could be dropped while its trades were still coming, and each
of those then cost a search on disk. A stall made that worse, since waiting trades keep their birth.

A bucket now stays while it is growing (5af7e85). We could not repeat the search on that commit, so whether this was the whole cause is open. Some of those VMs also lost over a core to their hosts.
