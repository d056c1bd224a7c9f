# The costs of 4e1e733, and other systems

[The manual](../docs/performance.md) has the method.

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
