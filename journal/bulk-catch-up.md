# A wiped node catches up in bulk

## The problem

When 42 of 128 nodes were wiped, in whole pools, they took 275 s to return, for want of CPU. A node made a request for each manifest and f + 1 for each column, and on a quiet ledger those are a few KB each.
A profile of such nodes was spread over goroutines, the scheduler and writes to sockets, and 15% went to asking the index whether a column had come meanwhile.
An earlier profile had blamed handshakes for 42%. That was taken just after a start, and the number of links does not grow with the history.

## Each change's gain

There were 22 dealers and 22 standbys, with 1,079 blocks and 1,247 batches, and 7 pools were wiped while the ledger was idle. A seat's columns take 3 MB. Figures are means for one wiped node, from one run each,
on a machine with a load of about 115 on 32 cores. The first row already asks the index less often.

| Build | Requests | Received | Its CPU | Its sources' CPU | Until all 14 are whole |
|---|---|---|---|---|---|
| One request for each piece | 9,590 | 23.2 MB | 1.67 s | 1.00 s | 10.4 s |
| Manifests come with the ranges | 8,448 | 24.1 MB | 1.36 s | 0.83 s | 8.8 s |
| And columns in bundles, which standbys copy from their dealer | 1,116 | 19.7 MB | 0.67 s | 0.58 s | 3.3 s |
| And the last supplier is asked first | 1,071 | 13.2 MB | 0.64 s | 0.40 s | 3.6 s |

Confined to four shared cores, the first and last builds took 9.8 and 4.8 s. The times vary with other work: the first build took between 4.5 and 18.7 s.

A supplier is a dealer that can give another seat's column from its spares. Each of the f + 1 that were asked at once sent the same column. Without spares that gain is gone.
A rebuild then takes in f + 1 times what it keeps, which is the floor for this code. By arithmetic, repair by traces would save a tenth of it at 64 seats, and would need 53 sources, so it was not built.

## With 128 nodes

The promise check played `wipe-a-third-in-handover` once, with seed 270129, 64 dealers, 128 nodes and 50 trades a second. It had 9 cores that others shared, on a machine of 32 with a load of 290 to 420.
**The 42 wiped nodes were ready after 68 s, where 180 are allowed.** A plain restart of a third took 21 and 23 s in the same run.

That does not show that the 275 s are cured. The scene came second, so the ledger had only about 250 blocks, where the earlier run was set to play 20 scenes on 21 cores.
The run was stopped in its fourth scene of six, when it had filled its 4 GB of disk, so the judge gave no verdict. No timed wait in its record had failed.

## What failed

- Ranges of up to 256 blocks with their manifests took in 7.1 MB where 5.4 were needed, likely because the last ones are fetched twice. A cap of 256 KiB cured that, but slowed ledgers with large blocks, and two simulations failed.
  The cap is now 32 blocks, and about 0.8 MB is still wasted.
- Bundles of an eighth of the window fell apart just where they are needed. At a load of 526 the window shrank, and a node made 5,113 requests for columns.
- A floor of 16 KiB for all links failed the simulation of a link of 250 KB/s that drops packets, and so did 7 KiB, on 3 seeds of 16 ([bug 72](bugs/72-narrow-links.md)). So bundles stay at 3 KiB until the link has carried 512 KiB in a second or holds as much in flight.
  A node that is too starved ever to do so gains little from them.

[A second reading](second-reading.md) records an independent check of these changes.
