# The fault workloads with archives on

Only `blackout` had passed with [archives](archive.md), and old reads from S3 had not been timed at 64 dealers since listing was fixed.

## The workloads

Each row is one run of `sealed-lab run --safety-only --archive FOLDER --volume-trades 512 --hot-volumes 2`, at 200 trades a second, with the workload's own seed. No run is left out.
Other work shared the machine's 32 cores, and the load is its load average. The first run kept its files on the disk, which was stalling. The rest kept them in memory, so their syncs cost nothing.
The first two are of commit 5cc50dfc, and the rest of f159386a. The last two had eleven cores, and the others eight.

| Workload | Dealers, nodes | Result | Saved | Worst window's p99 | Nodes that dropped volumes | Load |
|---|---|---|---|---|---|---|
| `siege` | 64, 80 | **Failed** on `saved_fraction` alone | 21,405 of 23,105 | ∞ | 0 | 88 to 517 |
| `handover` | 64, 80 | **Failed,** and was stopped before its checks for its use of memory | 18,770 of 23,040 | ∞ | 70 | 146 to 260 |
| `handover`, with 5 liars and 5 killed | 31, 62 | Passed. 9,980 acknowledged columns were found in archives | All 23,040 | 1,128 ms | 57 | 178 to 231 |
| `blackout`, with half the victims and rounds of 30 s | 31, 62 | Passed. 33,471 were, and 3 nodes joined from a snapshot | All 36,284 | 25.5 s | 62 | 96 to 216 |
| `slow_dealer` | 64, 64 | Passed | All 13,242 | 486 ms | 0 | 55 to 98 |
| `complaint_storm` | 64, 64 | Passed | All 13,067 | 2,072 ms | 0 | 46 to 61 |
| `siege` | 64, 80 | Passed | All 23,105 | 3,010 ms | 0 | 46 to 114 |
| `handover` | 64, 80 | Passed. 21,640 acknowledged columns were found in archives | All 23,040 | 9,550 ms | 70 | 90 to 142 |

**The two failures.** Trades timed out. Another cluster of 66 processes ran on six of the same eight cores, and in the first run some task waited for the disk three quarters of the time.
To try that explanation, each was played once more when the other cluster had gone. The cores, the files' place and the commit differ too, and no run without archives stood beside them. So crowding is the likely cause, and is not proven.

In the failed `handover`, almost nothing was saved for 15 s after the second closing, while nodes read volumes back and dropped them, and one height took eight rounds.
A trial spreads that work over 3 s, and the default over five minutes. The run also had shorter stalls before any drop.

**A stall that archives do not cause.** In both runs of `handover` at 64 dealers, saving stopped while the first handover's winners posted keys, before any liar or drop. The second had no block for 8.7 s, though its report gave that handover a pause of 288 ms.
The first 40 s were then played without archives, at a636a79a and a load of about 55, and stalled at the same point: 21 trades a second were saved from 25 to 30 s. The cause was not traced. It may be that 80 nodes share eleven cores.

**What these runs do not show.**

- Waits were not judged. `complaint_storm` was over its limit of 1 s, and `siege` and `handover` at 64 dealers over their 2 s.
- A node keeps this epoch and the last, so nothing is dropped before a second handover. Of the workloads as written, only `handover` drops. The others only pack and put.
- None had 128 nodes. `make test-workloads ARGS=-archives` passes the same flags at that size, and has not been run.

## Old trades from S3

`make show ARGS='-run OldTradesFromS3'` starts 64 dealers and one Versity Gateway, with volumes of 64 trades. Once every node has dropped the first 2,000 trades, it restarts the gateways.
Counterparties then read 500 of those, one at a time, and each body is checked. They lie in about 30 volumes, so most reads find a file's table in the dealers' caches, and some its page.

In one run the p50 was 52 ms, **the p99 121 ms** and the slowest 199 ms, against a target of 1 s. It had eleven cores at a load of 84 to 121. The bucket was in memory and on loopback, and nothing was being saved, so a real store will be slower.

A first attempt did not start. Laying out a cluster sets its bucket up, which the key that the guide gives to nodes may not do.
