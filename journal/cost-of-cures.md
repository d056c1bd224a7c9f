# What the cures cost

The cures for damaged disks, unproven answers and copied keys each add a little work. The rule was that the main number must not drop: p99 within 1 s, and CPU for a trade up by at most 10%.

Each row is three runs of 55a26c1 in turn with three of the later commit, on one 32-core EPYC without AVX-512 that ran nothing else, though its host had other tenants. Every run is listed, in order.

    sealed-lab run --workload workloads/peak.json --nodes 64 --scale X --json

| X, and trades a second | Commit | p99, ms | p99 in the worst 10 s, ms | CPU for a trade, ms |
|---|---|---|---|---|
| 0.16: 3,200 | 55a26c1 | 1,166, 588, 577 | 1,556, 640, 706 | 8.49, 8.30, 8.34 |
| | 803cff0 | 878, 743, 697 | 1,012, 831, 758 | 8.49, 8.60, 8.56 |
| 0.16: 3,200 | 55a26c1 | 1,219, 692, 706 | 1,426, 800, 800 | 8.43, 8.33, 8.35 |
| | 95793de | 765, 851, 850 | 857, 1,048, 997 | 8.50, 8.60, 8.59 |
| 0.128: 2,560, on a starved host | 55a26c1 | 13,025, 2,067, 2,517 | 17,176, 2,657, 4,968 | 10.80, 10.47, 10.57 |
| | b0394ac | 3,611, 2,575, 2,738 | 4,140, 2,821, 3,943 | 10.73, 10.75, 10.86 |
| 0.28: 5,600, which overloads both | 55a26c1 | endless, 11,086, 9,999 | endless, 12,563, 10,552 | 7.61, 6.05, 5.97 |
| | 0e89873 | 23,556, 22,019, 14,340 | 25,413, 28,910, 14,721 | 6.95, 6.61, 6.36 |

**CPU for a trade is up by about 3%, and p99 stayed within 1 s in all six runs at 3,200 a second,** the last rate that 55a26c1 held on this processor. Two of the six had a window just over 1 s, as two of 55a26c1's had.
Between the quiet runs, p99 is about 150 ms longer. We meant the runs at 2,560 to be the test, as that is 80% of the rate held. Their host kept the machine's CPUs waiting for 8 to 177 s in each run, both commits missed, and we did not repeat them.

Nearly all of the cost is at the clients, which rose from 1.6 to 1.8 ms. That includes settlement, which now [redoes every split](one-rule.md), and readers, who make a second multiplication for each answer. Dealers and gateways are within 1% and 4%.
Here the clients share their cores with the nodes, so the cost shows in the wait. In overload the new code saved 5 to 8% fewer trades a second in the two quiet pairs.

**A wrong guess.** We began at 5,600 a second, which is 80% of what a review saw a Xeon with AVX-512 hold. This machine saves about 4,600 at most.

The runs on 600 nodes are in [vm-check](vm-check.md).
