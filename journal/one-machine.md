# The whole cluster on one machine

The aim was at least 5,000 trades a second at a p99 of 1 s, and if possible 20,000, with 64 dealers, the gateways and the load on 32 cores.
**On a Xeon with AVX-512 IFMA we reached 5,000 in three runs and 6,000 in one, against the [baseline](baseline.md)'s 1,800. On an EPYC without it, 3,200 against 1,400. 20,000 is missed.**

The Xeon was free of other work only at the very end, for [nine runs](../docs/performance.md#on-one-machine). All the tuning was on the EPYC, a virtual machine with
32 cores and AVX2, and all figures here are from it unless they say Xeon.

## The comparison
    sealed-lab run --workload workloads/peak.json --nodes 64 --scale X --json

These are all the runs of the whole workload, in order. Each side started high, and stepped down when it missed. That left two runs of each at the
rate held, where we wanted three. In every run every trade was saved and settled, with no violation.

| Run | Commit | Offered a second | p50 | Worst p99 | CPU a trade, µs: dealers | Gateways | Clients |
|---|---|---|---|---|---|---|---|
| 1 | baseline | 1,800 | 1,387 ms | 6,314 ms | 12,693 | 1,040 | 2,567 |
| 2 | 4da84e4 | 4,500 | 1,854 ms | 3,301 ms | 4,115 | 687 | 1,560 |
| 3 | baseline | **1,400** | 264 ms | 501 ms | 13,757 | 1,186 | 2,412 |
| 4 | 4da84e4 | 3,600 | 387 ms | 1,020 ms | 5,158 | 764 | 1,553 |
| 5 | baseline | **1,400** | 272 ms | 474 ms | 13,837 | 1,201 | 2,440 |
| 6 | 4da84e4 | **3,200** | 286 ms | 543 ms | 5,633 | 828 | 1,484 |
| 7 | 4da84e4 | **3,200** | 307 ms | 554 ms | 5,750 | 837 | 1,541 |

The steps are coarse, and the host was busy during runs 1 and 2. So the ratio of 2.3 is no sharper than "about two". Run 2 kept up with 4,500, late.
The [reports](../docs/reports/one-machine/README.md) also have short runs at other rates and committee sizes.

## What was kept
Trials ran the workload cut to 17 s, once each, with settings passed through the environment in builds that were not kept. The machine's own
noise was 10% or more, and the first run on a fresh one was often the worst, so only large differences below mean anything.

**AVX2 lanes** (dd71533). We had assumed IFMA. The first profile from the idle machine was all library code. The new kernels keep the same limbs, formulas
and Go: only the macros differ, with a product made of three 5×5 products of 26-bit halves. They passed the existing differential tests unchanged.

| One core of the Xeon | Library | AVX2 lanes |
|---|---|---|
| Multiply by a secret and encode | 55 µs | 19 µs |
| Decode | 5.1 µs | 1.7 µs |
| 66 fixed bases | 896 µs | 397 µs |
| Multi-scalar sum of 22 / 500 / 2,000, a point | 8.3 / 4.8 / 3.6 µs | 12.7 / 3.6 / 2.3 µs |

    go test -exec 'env GODEBUG=cpu.avx512ifma=off' -run - -bench . -cpu 1 ./internal/group ./internal/sign

**Signatures on the lanes** (9d19fd3). Every dealer checks 43 for each batch and 86 for each block. On the Xeon 43 take 0.30 ms in place of 0.89, and 1,024
authors' take 5.5 ms in place of 21. With AVX2 it is 0.69 against 0.74 ms, which is next to nothing, and 8.8 against 15.4. A batch that fails goes to
the library, which names the forger. Tests hold the two to one verdict on every point of small order, since nodes that differed there would stall.

**Reads in company** (63ac7d8). One read in ten trades is 2.2 calls a trade, and took 23% of a dealer on the Xeon. Each call decrypted and decoded the
key shares of a whole batch to use one, and made one multiplication by itself. Now the last 32 batches stay decrypted, a gateway prefers the same dealers for a
quarter of a second, and a query that is not alone on its link waits up to 30 ms, so that several share a packet and the lanes. On the EPYC, reads are now about 5% of the dealers'
work. The wait alone is worth little that we could see: offered 4,400, the cluster saved 3,700 to 3,800 without it and 4,100 to 4,300 with it, in one run each.

**Dealers in reserve** (1808e6a, 2a39354). A batch needs 43 acks and all 64 dealers unsealed it. Our first idea was that a dealer skips a batch whose
certificate it has seen. That saved nothing: cores are shared so fairly that all 64 start before any finishes. So 18 seats, chosen by the batch's ID, wait for the
certificate, and open the batch only if none comes that covers every trade. They never acknowledge what they have not opened.

| | Shares opened, of all |
|---|---|
| Skip if already certified | all |
| Wait 3 openings, at most 300 ms | 84 to 93% |
| Wait 6 openings, at most 300 ms | 73 to 83% |
| The same, but only if an opening takes 15 ms | 80 to 89% |

The floor is 46 of 64, or 72%. We kept 8 openings, at most 500 ms, from 10 ms on; its share was not measured. A batch with a bad trade gets no such saving.

**A slower pace when slow** (abefb71). Batches and blocks cost the same however full: at 20 trades a second the dealers use 8 cores. Fixed gaps of 200 and 300 ms,
in place of 100 and 200, saved about 4,200 a second against 3,100 to 3,700. But they would add to every wait on machines with room to spare. So each gap
stretches that far only while acks, or rounds, are slow.

**One session, one thread, a lazier collector** (4da84e4). Overloaded runs left 3 to 7 cores idle. Linux shares cores among sessions, and each process had its own,
so the load, which needs a quarter of the machine, had the weight of one dealer. Offered 4,500, one session gave a p99 of 2.1 s against 3.9 s. One thread for each dealer
took 1 to 13% less CPU a trade than two, in four pairs of runs that also differed in other ways. These apply only to a whole committee on one machine.

## What was not
| Tried | Result |
|---|---|
| Nodes at `nice` 5 or 10 | p99 of 3.7 s against 2.1 s in one pair, and 7.6 against 5.8 s in another |
| 12 or 16 threads for the load | Fewer stalled reads, but the load fell behind |
| One gateway in place of two | 4,300 a second against 4,200 |
| 20 seats in reserve | 71% opened against 73%, and any second slow dealer would delay a batch |

## What it costs elsewhere
| | Baseline | 4da84e4 |
|---|---|---|
| At 20 a second: p50, p99 | 201, 357 ms | 198, 340 ms |
| At 20 a second: p99 of a read | 26 ms | 50 ms |
| At 1,000 a second: p50, p99 | 244, 377 ms | 230, 367 ms |
| At 1,000 a second: a dealer's memory | 120 MB | 143 MB |
| At 1,000 a second: bytes kept a trade | 391 | 392 |

Under load as few as 43 dealers hold a trade's key shares, so a reader turns to the vault sooner when many are down. With more than three dealers slow but not
down, a batch can wait 500 ms for the reserve. Up to 1 MB of key shares stays decrypted in a dealer's memory, beside the key that decrypts them, and is erased with it.

## Where the time goes
This is a late trial, overloaded at about 4,300 saved a second (`perf record -a -g`, then `perf report --children`). The whole machine is 100%.

| | |
|---|---|
| Dealers: y·R | 24% |
| Dealers: decoding R and T, and the Schnorr sum | 10% |
| Controllers: drafting and splitting, mostly 64 seals | 11% |
| Batches of signatures | 4% |
| Reads and settlement, at both ends | 7% |
| Idle, or waiting for the disk | 15% |
| The rest: TLS and TCP, HTTP/2, hashes, the engine, the store, Go's runtime | 29% |

## What would reach the targets
20,000 a second allows 1.6 ms a trade with no core idle. We use 6.4 ms when saturated and 8.0 at the rate held. With all cores busy one y·R takes about 32 µs
here, so the 43 that a quorum needs are 1.4 ms by themselves. No tuning gets there on this processor.

With IFMA, where it takes 8 µs, the first three rows should shrink to about a third. That would be 7,000 to 8,000 a second when saturated, and so probably 5,000
held. That was an estimate, and the Xeon then bore it out: 6,000 held, and 7,000 was saved late.

20,000 needs a design with no curve operation for each share. A controller would agree a key with each dealer once, and pad its key shares with hashes. But the
dealer must find that key without linking two trades, which takes one-time tokens issued blindly in advance: the same work, moved to quiet hours. The Schnorr check would have to go to
one succinct proof for each batch. Gateways would take many trades in one call, and votes would go to one collector and not to all 63.
