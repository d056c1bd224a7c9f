# The baseline

Tag `baseline`, commit ce65ee4: the first that did the main job end to end. All its curve arithmetic is the library's.

The machine is an otherwise idle virtual machine with 32 cores of an AMD EPYC (AVX2, no AVX-512) and 126 GiB, with Go 1.26.8. It holds the 64
dealers, two gateways and the load.

    git checkout baseline && go build -o bin/ ./cmd/sealed-lab
    bin/sealed-lab run --workload workloads/peak.json --nodes 64 --scale 0.07 --json

**The highest rate that it held at a p99 of 1 s is 1,400 trades a second, at 17.4 ms of CPU a trade.**

| Offered a second | Worst window's p99 | CPU a trade: dealers | Gateways | Clients |
|---|---|---|---|---|
| 1,400 | 501 ms | 13,757 µs | 1,186 µs | 2,412 µs |
| 1,400 | 474 ms | 13,837 µs | 1,201 µs | 2,440 µs |
| 1,800 | 6,314 ms | 12,693 µs | 1,040 µs | 2,567 µs |

Its true limit may be higher. During the run at 1,800 the host kept the cores waiting for 111 s in all, against 2 and 4 s in the others. With the load
cut to 17 s it held 1,500 (689 ms) and, barely, 2,000 (985 ms). Offered 2,500, it saved 2,206 in its best window.

On an idle 32-core Xeon with AVX-512, which this commit does not use, it held **1,800** in three runs of three (`--scale 0.09`: 502, 459 and 553 ms, at 14.4 to 15.3 ms of CPU a trade), and
missed at 2,500 (6,501 ms).

This commit has a bug that none of these runs met: settlement cannot pass a batch of 1,006 trades or more (e127c13).

The reports are in [journal/reports/one-machine](reports/one-machine/README.md), and what came after is in [one-machine.md](one-machine.md).
