# The costs of 4e1e733, and other systems

[The manual](../docs/performance.md) has the method.

## On the grid

| Workload, at 20,000 trades a second | Target | Saved | Median | Worst p99 | Settlement lag | Met? |
|---|---|---|---|---|---|---|
| `peak`, two runs | 1 s; the aim is 400 ms | All | 267, 280 ms | **499, 740 ms** | 1.6, 1.9 s | 1 s |
| `peak`, with small volumes archived to one bucket | 1 s | All | 286 ms | 5.5 s | 1.2 s | **No:** a host starved part of the load. cc08dda had 566 ms |
| `slow_dealer` | 1 s | All | 300 ms | 624 ms | 0.6 s | Yes |
| `complaint_storm` | 1 s | All | 299 ms | 655 ms | 0.8 s | Yes |
| `two_handovers` | 1 s | All | 319 ms | 852 ms | 0.6 s | Yes |
| `lockers` | 2 s | All | 617 ms | 1.9 s | 1.2 s | Yes, though not on earlier clusters |
| `siege` | 2 s | All | 917 ms | 4.6 s | 1.6 s | **No.** It had 1.4 s with one dealer a VM |
| `dead_third` | 2 s | All | 3.6 s | 57 s | 1.1 s | **No:** it saves 14,600 a second. It had 1.3 s with one dealer a VM |
| `burst`: 40,000 at one instant | All within 3 s | All | 1.1 s | 1.7 s | 1.0 s | Yes: the slowest took 1.8 s |
| `twice_peak`: 40,000 a second for a minute | 80% of the best rate | All | 1.3 s | 3.3 s | 3.0 s | Except in the first 10 s, which had 75% of 43,937 a second |

daceb98 has run only on VMs without AVX-512, where both commits take twice the CPU. There `peak` had 1.4 s, or 9.6 s with a starved load, `siege` saved 94%, and `twice_peak` 97%.

A trade counts as unsaved if it has no receipt 30 s after the load ends. No check found a violation, and no read failed. These machines had no taps, so P10 to P12 were not checked.

## What a trade costs

These are from the quicker run of `peak` on the grid.

| | Measured | Floor or target |
|---|---|---|
| CPU, 64 dealers | 1,703 µs | About 450 µs |
| CPU, 536 standbys | 1,657 µs | 640 µs |
| CPU, gateways | 583 µs | 90 µs |
| CPU, controller, reader and settlement | 1,969 µs | [305 µs](one-trade.md) for the split alone |
| Bytes on the wire, a share | 471 | 125 |
| Bytes kept, a node | 251 | 93 |
| Rebuilding one trade, p99 | 122 ms | 1 s |
| Memory of a dealer, a standby and a gateway | 256, 196 and 740 MB | 1 GB, 300 MB and 1.5 GB |

Nodes and gateways take 3.9 ms together, against a target of 2.5. The floors are by arithmetic from the primitives' times, with AVX-512 IFMA. Under `siege` a standby reached 336 MB, and under `twice_peak` a gateway reached 1.73 GB, so both miss their targets there.

## Beside others

Each row ran 64 replicas on one machine, with fresh values of 2 KB and a p99 near 1 s. Compare only rows with the same processor.

| System | Processor | Private | Writes a second |
|---|---|---|---|
| 4e1e733 | EPYC | Yes | 4,800 |
| 8315baf, which saved 23% of `peak` on the grid | EPYC | Yes | 3,200 to 3,600 |
| ce65ee4, the baseline | EPYC | Yes | 1,200 to 1,400 |
| 55a26c1, with no reads | Xeon | Yes | 10,000 |
| COBRA 20d1ee0, with its P-256 scheme and no fsync | Xeon | Yes | 590 |
| CometBFT 0.40.1, on disk and in memory | Xeon | No | 600 and 1,800 |

The peers had only minutes of tuning, and loads of 15 to 20 s. Neither checks clients' signatures or gives receipts. The ratios would differ with a machine for each replica, and a plain ledger that disperses coded pieces would probably be faster than sealed.
