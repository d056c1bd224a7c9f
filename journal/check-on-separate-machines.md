# The check of version 2 on separate machines

## The question

Do the promises hold when the nodes have their own kernels, disks and network, and those fail for real? On one machine every loss of power is a file system that we shut down ourselves, every partition is a rule on a loopback,
and 128 nodes compete for 32 cores, so a late answer cannot be told from a starved one. Ordering, escrow, the watermarks and archives have all been replaced since the last check on separate machines, and archives have never met a true loss of power.

The smallest cluster that answers it has twelve VMs. Eight hold the nodes, with 8 of the 64 seats each: a larger share, beside 11 liars, would pass the 21 that may be faulty. Two hold the gateways, so that one can be lost. One holds a bucket, and one the clients and their record.

## Method

A model that wrote none of the system made and ran this check. [apart.py](../tools/verification/apart.py) is each machine's share of it, and prints the faults that must be struck from outside. The judges and their limits are those of [the earlier checks](earlier-checks.md#method):
the lab with its taps, and a cross-check that shares no code with it.

The VMs had AMD EPYC processors: 8 cores for each of vm-0 to vm-7 (128 nodes, 64 dealers) and for vm-11 (the clients), 4 for vm-8 and vm-9 (8 gateways), and 2 for vm-10 (Versity Gateway). The load was 1,000 trades a second of `siege`'s mix, with its reads, resends, cheaters and settlement.
18 nodes and four gateways lied from the third second to the end. Keys and watermarks were on the disk that loses power. Each VM of nodes was one operator. Seven archived to a folder on that same disk, and vm-7 to the bucket. A volume had 5,000 trades, and was dropped after 3 s in place of five minutes.

| Fault: its second, and how long | [`apart-during`](../tools/verification/runs/apart-during.timetable.json): each in a handover | [`apart-between`](../tools/verification/runs/apart-between.timetable.json) |
|---|---|---|
| Rounds are called | 16, 50, 80, 114, 148, 174 | 16, 32 |
| Wiped data folders | 17: two outgoing dealers | 58: two dealers |
| Old data folders | 16: two incoming dealers | 59: one dealer |
| vm-0 loses power | 52 for 7 | 74 for 7 |
| A VM is paused | 48 for 14, and 112 for 17 | 108 for 8 |
| vm-3's disk does 160 operations a second, for 16 nodes | 76 for 20 | 142 for 12 |
| One-way partition, 32 seats to 32 | 82 for 8 | 120 for 8 |
| Even partition | 117 for 9 | 90 for 9, with the gateways split too |
| The bucket loses power, and returns empty | 144 for 12 | 136 for 12 |
| Four gateways lose power | 149 for 12 | 157 for 10 |
| All nodes and gateways lose power | 186 for 8, frozen since the re-sharing began | 176 for 8 |

A VM's processes are stopped 3 s before its power goes, so that the taps' unsynced records can be put aside. It then makes an unsynced write, which must vanish.
The bucket keeps its power in the blackout: that store syncs nothing, and only the full five minutes make up for that.

## Every run

Each was played once.

### On one machine, with 16 dealers

These shared six cores, at load averages of 130 to 570.

| Run | Commit | Result |
|---|---|---|
| `one_machine.py during`, at 200 trades a second | eb1716c | **Failed.** An erasure was late (below). 31,669 of 37,028 trades got receipts, a handover took over 100 s, saving resumed 14.5 s after a partition, and nodes took over 30 s to start after the blackout. Nothing was lost or forked. |
| [rehearse.py](../tools/verification/rehearse.py) `apart-during`, beside that run | eb1716c | **Failed,** with all 42,999 saved and no violation. `sealed authority propose` said `unconfirmed` just after a closing block, which only two of the new dealers had yet confirmed. The script then called no more rounds. |
| `one_machine.py between` | bad3946 | Passed, with all 34,184 saved. |
| `rehearse.py apart-between` | About e946fbd | **Failed,** with no violation. Few blocks came from the slow disk on, nodes took up to 23 s to start after the blackout, and 28,871 of 39,967 got receipts. Saving resumed 14.5 s after a partition. We put that down to the cores, without tracing it. Folders had come to need a marker, so they took no drops. |
| `rehearse.py apart-during` | 5649caf | **Failed,** with all 42,999 saved and no violation. The one-way partition fell outside a handover. |

**P12 was missed in the first.** A dealer on the slow disk kept its keys for 7.3 s beside the closing block, against a limit of 5. That block was in its log for 7 s before the node announced the new committee, and the keys then went at once.
So the erasure most likely waited for the block's sync, which is [bug 106](bugs/106-erasure-waits-for-the-closing-block.md).

The judge crashed on the evidence of both failed runs. It now fails them instead. A proposal that fails still fails its run, but is tried again so that the rest is played.

### On VMs, at bad3946

**Neither run broke a promise, and both failed** on criteria of the check's own. [The reports](reports/verification/vms/bad3946) are kept. They took 42 core-hours.

- **`apart-during`: the bucket lacked 6 of its 248 lost files when the ledger came to rest.** That was 102 s after its return, and they came within 7 s more. P55 names no deadline, and that moment was an accident of the script. We wanted to put 180 s in its place.
  A second reader would not call that as strict, since it was chosen after a miss, so the judge now asks both. The bucket's server was busy throughout, as nodes that wait 3 s ask it a hundred times as often.
- **`apart-during`: one of the twins never proposed two blocks,** though it sat for 160. That was a defect of the lab. A twin is a copy of its node, it was given no archive, and a node that has dropped a volume does not start without one.
  In a small run with drops the twins made no double proposal before the fix, and 25 after it. The twins of the simulation still lack an archive.
- **`apart-between`: the unsynced write survived vm-0's first loss of power,** so that fault counts only as a kill. We do not know why. The script syncs each disk once the lab's own faults are over, 8 s earlier, and that may still have been running. It now logs when that ends.

The evidence of `apart-between` was 29 GB and filled the checker's disk. It was gathered again eight minutes later, from the same ledger at rest, with no fault played again. Two fifths of it were spare columns.

### On VMs, after the last change (653d9eb)

The seeds, workloads, timetables and sizes of the VMs were unchanged. The checker kept the evidence in memory, with swap. These runs took 26 core-hours.

**Neither broke a promise. `apart-between` passed, and `apart-during` failed one criterion:** the bucket again lacked some of its lost files, 7 of 260, when the ledger came to rest, 98 s after the bucket's return. Nothing was changed to cure that.

| | `apart-during` | `apart-between` |
|---|---|---|
| Reports | [Lab](reports/verification/vms/653d9eb/during.json), [cross-check](reports/verification/vms/653d9eb/during.crosscheck.json) | [Lab](reports/verification/vms/653d9eb/between.json), [cross-check](reports/verification/vms/653d9eb/between.crosscheck.json) |
| Honest trades, all saved, each at one position and rebuilt after the faults (P3, P5, P16, P17, P41) | 214,884 | 200,190 |
| Seals verified, and receipts verified offline (P1) | 1,633 and 746 | 1,708 and 746 |
| Acks found on the disks as a restart found them (P2) | 401,561 | 521,170 |
| Acks found in archives, counted once for each life of their node (P55) | 631,037 | 172,892 |
| Honest nodes, all with one order, and those of them audited (P4, P37) | 110 and 6 | 110 and 8 |
| The lab's reads, all answered and right, beside four lying gateways (P6, P7, P15, P56) | 21,125 | 19,605 |
| Strangers refused (P8) | 438, and one told `unconfirmed` | 383 |
| A grant held only in its range and time, and one signature decreed nothing (P8, P24, P40) | Yes | Yes |
| Stored shares, all valid (P9) | 420,229 | 967,975 |
| Trades attacked with 21 dealers of each committee, and none opened (P10) | 1,001 | 786 |
| Disks and traffic searched, with no secret or member found (P10, P11) | 8.9 and 1.0 GB | 26.8 and 1.0 GB |
| Slowest erasure of keys, and of key shares by either judge (P12) | 0.5 and 11.7 s | 0.5 and 10.4 s |
| Handovers, all finished, and the slowest (P13) | 6, and 34 s | 2, and 14 s |
| Saving resumed after the two partitions, and after the blackout (P18) | 1.7, 1.8 and 4 s | 1.0, 2.2 and 6 s |
| Crashes, false alarms and honest nodes locked out (P19, P29) | None | None |
| The lost archive was whole again after (P55) | 126 s | 53 s |
| Median wait, and slowest trade | 0.56 and 18.9 s | 0.32 and 14.2 s |
| Every fault took effect, and every unsynced write of ours vanished | Yes | Yes |

We also read the logs of the seven nodes with wiped or old folders. Each said `caught up` before `voting` (B16). The syncs after the lab's faults took at most 2 s, which does not support our guess at why an unsynced write once survived.

## Not checked here

- Deals, the office, the agent, anchors, rosters, the consortium's decrees, upgrades and overload. [The promise check](../promise-check/README.md) has most of those, on one machine.
- Full disks, wrong clocks and reading from 22 dealers, which `one_machine.py` has. Flipped bits and stolen keys.
- The peak rate, 600 nodes, and a client for each controller. A pool shared a VM, so standbys fetched mostly from their own machine.
- A lost disk that takes the node's key with it, more than one lost archive, and a bucket that loses only its latest writes.
