# The whole cluster on one machine

The latest figure is 4,800 trades a second on one EPYC, which a second such machine narrowly missed. The later sections describe earlier comparisons and the first tuning.

## At 653d9eb7

**The aim of 1.75 times the rate of 8315baf is missed: we reached 1.3 to 1.5.** Neither machine had AVX-512 IFMA, so the aim of 2.5 times with it was not tested.

| Trades a second | Held in three runs of three | Above that |
|---|---|---|
| 653d9eb7, first machine | **4,800** | Missed 5,200 by 56 ms |
| 8315baf, first machine | 3,200 | Held 3,600 twice, and then missed it by 38 ms |
| 653d9eb7, second machine | No lower rate was tried | Missed 4,800 three times: by 18 and 100 ms, and once on a busy host |
| 653d9eb7 with `--real-clients`, second machine | 1,600 | Missed 2,000 on a busy host |
| ce65ee4, the baseline, second machine | 1,200 | Missed 1,400 and 1,600 on a busy host |

By the rule of three in three the ratios are 1.5 to 8315baf, and 4 to the baseline across machines. Both flatter us. 8315baf held 3,600 in both earlier series, and the baseline has held 1,400 on a quiet host. **Against those rates the ratios are 1.33 and 3.4.**

    make build
    tools/held.py runs 4800 400 --no-taps    # one run; repeat it by turns with the other build

The method and the kind of machine are [those below](#against-8315baf). Runs 1 to 11 and 12 to 23 each had a fresh machine, which first had to lose under 4% to its host in a test of 10 s. Both passed, and none was discarded.
These are all the runs, in order. Run 12, of the baseline, saved 63,607 of 104,976 trades and reported one violation, whose text the script did not keep. In every other run every trade was saved and settled, no read failed, and no check found a violation.

| Run | Commit | Offered a second | p50, ms | Worst p99, ms | Settlement lag, ms | CPU a trade, µs: dealers | Gateways | Clients | Steal, % |
|---|---|---|---|---|---|---|---|---|---|
| 1 | 8315baf | 4,000 | 1,890 | 20,052 | 31,569 | 4,410 | 560 | 2,686 | 1.4 |
| 2 | 653d9eb7 | 4,800 | 542 | **905** | 622 | 3,104 | 410 | 1,920 | 0.1 |
| 3 | 8315baf | 3,600 | 517 | **842** | 481 | 4,074 | 460 | 2,476 | 0.1 |
| 4 | 653d9eb7 | 5,200 | 550 | 1,056 | 743 | 3,078 | 385 | 1,815 | 0.0 |
| 5 | 8315baf | 3,600 | 508 | **791** | 455 | 4,048 | 440 | 2,417 | 0.0 |
| 6 | 653d9eb7 | 4,800 | 498 | **777** | 520 | 3,065 | 378 | 1,813 | 0.0 |
| 7 | 8315baf | 3,600 | 496 | 1,038 | 500 | 4,039 | 430 | 2,353 | 0.0 |
| 8 | 653d9eb7 | 4,800 | 522 | **971** | 607 | 3,083 | 387 | 1,872 | 0.1 |
| 9 | 8315baf | 3,200 | 372 | **783** | 449 | 4,771 | 470 | 2,400 | 0.1 |
| 10 | 8315baf | 3,200 | 335 | **830** | 447 | 4,890 | 464 | 2,341 | 0.0 |
| 11 | 8315baf | 3,200 | 366 | **907** | 432 | 4,767 | 470 | 2,375 | 0.0 |
| 12 | ce65ee4 | 1,600 | 55,864 | endless | endless | 25,147 | 2,861 | 3,865 | 26.5 |
| 13 | 653d9eb7 | 4,800 | 7,860 | 12,180 | 1,957 | 3,585 | 465 | 2,124 | 7.5 |
| 14 | 653d9eb7, `--real-clients` | 2,000 | 906 | 4,146 | 979 | 6,533 | 1,406 | 5,691 | 3.9 |
| 15 | ce65ee4 | 1,400 | 399 | 1,654 | 1,152 | 14,412 | 1,185 | 2,583 | 4.1 |
| 16 | 653d9eb7 | 4,800 | 510 | 1,018 | 483 | 2,973 | 376 | 1,771 | 0.0 |
| 17 | 653d9eb7, `--real-clients` | 1,600 | 314 | **703** | 275 | 8,305 | 1,620 | 5,080 | 0.0 |
| 18 | ce65ee4 | 1,200 | 242 | **393** | 180 | 14,999 | 1,293 | 2,391 | 0.0 |
| 19 | 653d9eb7 | 4,800 | 518 | 1,100 | 468 | 3,058 | 376 | 1,843 | 0.0 |
| 20 | 653d9eb7, `--real-clients` | 1,600 | 313 | **721** | 248 | 8,285 | 1,626 | 5,088 | 0.0 |
| 21 | ce65ee4 | 1,200 | 255 | **444** | 232 | 15,331 | 1,320 | 2,496 | 0.2 |
| 22 | 653d9eb7, `--real-clients` | 1,600 | 355 | **846** | 356 | 8,851 | 1,679 | 5,273 | 0.1 |
| 23 | ce65ee4 | 1,200 | 250 | **430** | 190 | 15,179 | 1,314 | 2,461 | 0.1 |

**The step from 4,400 is no proven gain.** 4,800 held in three of five runs on a quiet host, and c2dc0eaf held it in two of three. A trade took 5.1 to 5.4 ms there, against 5.3 ms for fe61b9d1. So the limit is where it was, at about 4,800.

**The roofline does not allow much more.** 1.75 times 3,600 leaves 5.1 ms a trade with no core idle. Without IFMA the dealers' curve arithmetic and the split take about 3.2 ms of that, and runs begin to miss when the machine is about 80% busy.
The second pass has [each role's floor](cpu-a-trade.md#the-roofline-and-what-was-reached), [the profiles](cpu-a-trade.md#where-it-goes), and [what 200,000 a second would take](cpu-a-trade.md#what-200000-a-second-would-take). [Standbys](standby-cpu.md#why-the-floor-is-out-of-reach) have no part in these runs.

**Real clients hold a rate for the first time in these series.** They cost 5.1 to 5.3 ms a trade, and the gateways 1.6 ms. The dealers' 8.3 ms is mostly the fixed cost of small batches and blocks. Whether 2,000 holds on a quiet host is open.

## Against 8315baf

The aim was 2.5 times the rate that 8315baf holds with AVX-512 IFMA, or 1.75 times without. **Without IFMA we reached about 1.2, so the aim is missed.** No machine in this comparison had IFMA.
A run holds its rate if the p99 of its worst 10 s is at most 1 s, every trade is saved, and no check finds a violation.

| Trades a second, on the one quiet machine | 8315baf | c2dc0eaf | Ratio |
|---|---|---|---|
| Held in three runs of three | 3,600 | 4,400 | 1.22 |
| Held in some runs | 4,000, in one of two | 4,800, in two of three | 1.20 |
| Missed in its only run | 4,400 | 5,200 | |

    make build
    bin/sealed-lab run --workload workloads/peak.json --nodes 64 --no-taps --scale X --json

X is the offered rate divided by 20,000. Runs 1 to 7, 8 to 24 and 25 to 27 each had a fresh virtual machine with 32 EPYC cores and 128 GiB, which ran nothing else but shared its host.
The commits took turns, with no warm-up. A script raised a commit's rate after a run that held and lowered it after a miss. On the second machine the step was 400, and a commit was done when it had held three times, one step under a miss.
Steal is from `/proc/stat`, over the whole run. The hosts of the first and third machines were busy, and no run held on either.

These are all the runs, in order. In each, every trade that was due was saved and settled, no read failed, and no check found a violation. We kept the figures but not the reports.

| Run | Commit | Offered a second | Due and saved | p50, ms | Worst p99, ms | Settlement lag, ms | CPU a trade, µs: dealers | Gateways | Clients | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 8315baf | 4,000 | 261,645 | 4,107 | 20,305 | 13,163 | 4,244 | 548 | 2,562 | 3.5 |
| 2 | c2dc0eaf | 7,000 | 457,874 | 14,147 | 21,376 | 2,776 | 3,135 | 441 | 1,974 | 0.2 |
| 3 | 8315baf | 3,000 | 196,406 | 598 | 1,071 | 787 | 4,796 | 534 | 2,625 | 8.8 |
| 4 | c2dc0eaf | 5,400 | 353,238 | 9,213 | 15,389 | 2,176 | 3,512 | 482 | 2,176 | 5.3 |
| 5 | 8315baf | 2,200 | 144,344 | 506 | 1,161 | 984 | 6,478 | 630 | 2,654 | 10.9 |
| 6 | c2dc0eaf | 4,200 | 274,705 | 530 | 1,113 | 690 | 3,347 | 472 | 2,022 | 0.8 |
| 7 | c2dc0eaf | 3,200 | 209,345 | 549 | 2,331 | 1,128 | 4,174 | 560 | 2,180 | 8.9 |
| 8 | 8315baf | 3,200 | 209,345 | 532 | **909** | 565 | 4,548 | 498 | 2,624 | 0.6 |
| 9 | c2dc0eaf | 4,000 | 261,645 | 508 | **960** | 442 | 3,495 | 452 | 2,027 | 0.2 |
| 10 | 8315baf | 3,600 | 235,668 | 522 | **788** | 494 | 4,087 | 450 | 2,484 | 0.2 |
| 11 | c2dc0eaf | 4,400 | 287,661 | 525 | **880** | 655 | 3,367 | 438 | 2,025 | 0.2 |
| 12 | 8315baf | 4,000 | 261,645 | 557 | **869** | 706 | 3,800 | 429 | 2,431 | 0.1 |
| 13 | c2dc0eaf | 4,800 | 313,912 | 542 | **853** | 506 | 3,159 | 407 | 1,944 | 0.0 |
| 14 | 8315baf | 4,400 | 287,661 | 796 | 2,247 | 2,958 | 3,840 | 444 | 2,507 | 0.4 |
| 15 | c2dc0eaf | 5,200 | 340,121 | 818 | 2,346 | 1,896 | 3,265 | 418 | 1,981 | 0.1 |
| 16 | 8315baf | 4,000 | 261,645 | 576 | 1,727 | 1,375 | 3,980 | 438 | 2,486 | 0.1 |
| 17 | c2dc0eaf | 4,800 | 313,912 | 543 | **995** | 658 | 3,181 | 406 | 1,931 | 0.0 |
| 18 | 8315baf | 3,600 | 235,668 | 516 | **936** | 609 | 4,139 | 444 | 2,424 | 0.0 |
| 19 | c2dc0eaf | 4,800 | 313,912 | 528 | 1,154 | 696 | 3,084 | 401 | 1,870 | 0.0 |
| 20 | 8315baf | 3,600 | 235,668 | 399 | **984** | 492 | 4,268 | 436 | 2,284 | 0.0 |
| 21 | c2dc0eaf | 4,400 | 287,661 | 500 | **928** | 601 | 3,252 | 416 | 1,916 | 0.0 |
| 22 | c2dc0eaf | 4,400 | 287,661 | 464 | **781** | 505 | 3,200 | 411 | 1,842 | 0.0 |
| 23 | c2dc0eaf, `--real-clients` | 2,400 | 157,295 | 590 | 1,799 | 822 | 5,407 | 1,218 | 5,334 | 0.0 |
| 24 | c2dc0eaf, `--real-clients` | 2,000 | 131,273 | 468 | 1,444 | 949 | 5,960 | 1,363 | 5,382 | 0.0 |
| 25 | c2dc0eaf, `--real-clients` | 1,600 | 104,976 | 1,717 | 9,127 | 1,978 | 8,206 | 1,818 | 6,496 | 7.0 |
| 26 | c2dc0eaf, `--real-clients` | 1,200 | 78,767 | 423 | 1,192 | 555 | 10,499 | 2,247 | 6,319 | 6.5 |
| 27 | c2dc0eaf, `--real-clients` | 800 | 52,384 | 337 | 5,726 | 836 | 17,089 | 3,129 | 6,696 | 2.9 |

**We had expected 8315baf to hold 4,000.** It did so in one run of three, counting the first machine. Against 4,000 the ratio is 1.1. A step is a tenth of the rate, so neither ratio is sharper than that.

**The cores do not allow the aim.** 1.75 times 3,600 is 6,300 a second, which leaves 5.1 ms a trade with no core idle. c2dc0eaf used at least 5.4 ms, and a third of that is the load's own clients.
At 4,000 a second it used 6.0 ms, against 6.7 and 6.9 ms for 8315baf (runs 9, 12 and 16). The dealers are about 10% cheaper there, the clients 18% cheaper, and the gateways 4% dearer.

**4,400 has little room.** An ordinary five seconds already contain a second with a p99 of 730 to 800 ms, so a short spell above 1 s can fail the run. Run 6 missed that way at 4,200, with little steal, and run 19 at 4,800. We did not look for the spells' cause.

**With real clients we found no rate that holds.** They cost 5.3 to 5.4 ms a trade on the quiet machine. [256fedf's](#against-55a26c1) cost 3.2 to 4.1 ms, but on other machines, where the ordinary clients were cheaper too. We did not run 8315baf with real clients, so whether they became dearer is open.
In runs 23, 24, 26 and 27 the worst second came between 5 and 10 s, while the load was still rising. After 10 s no second of run 24 had a p99 above 800 ms.
Run 27 had seconds with a p99 of 6 s at no more than 800 trades a second, although its load sent on time. We did not find out why.

## After the second pass

[The second pass](cpu-a-trade.md) left the rate where it was: **4,400 against 3,600, or 1.22 times, each held in three runs of three.** The method and the kind of machine are those above, again without IFMA.
Runs 1 to 6 and 7 to 16 each had a fresh machine. In the second series a script lowered a commit's rate by 400 after a miss, and stopped at three holds. Every trade was saved and settled, no read failed, and no check found a violation. We kept the figures but not the reports.

| Run | Commit | Offered a second | p50, ms | Worst p99, ms | CPU a trade, µs: dealers | Gateways | Clients | Steal, % |
|---|---|---|---|---|---|---|---|---|
| 1 | 8315baf | 3,600 | 546 | 1,205 | 4,227 | 466 | 2,487 | 0.3 |
| 2 | fea0ae64 | 5,040 | 556 | 1,102 | 3,122 | 386 | 1,900 | 0.0 |
| 3 | 8315baf | 3,168 | 370 | **863** | 4,792 | 467 | 2,348 | 0.0 |
| 4 | fea0ae64 | 4,435 | 509 | 1,058 | 3,199 | 395 | 1,898 | 0.0 |
| 5 | 8315baf | 3,643 | 504 | **773** | 3,994 | 436 | 2,389 | 0.0 |
| 6 | fea0ae64 | 3,902 | 363 | **751** | 3,633 | 425 | 1,893 | 0.0 |
| 7 | 8315baf | 4,000 | 1,636 | 21,858 | 4,266 | 548 | 2,637 | 1.4 |
| 8 | fe61b9d1 | 5,200 | 666 | 1,965 | 3,117 | 393 | 1,882 | 1.1 |
| 9 | 8315baf | 3,600 | 522 | **804** | 3,915 | 458 | 2,410 | 0.3 |
| 10 | fe61b9d1 | 4,800 | 532 | 1,064 | 3,004 | 399 | 1,860 | 0.2 |
| 11 | 8315baf | 3,600 | 501 | **832** | 4,081 | 457 | 2,426 | 0.2 |
| 12 | fe61b9d1 | 4,400 | 485 | **985** | 3,225 | 404 | 1,867 | 0.1 |
| 13 | 8315baf | 3,600 | 521 | **846** | 4,039 | 456 | 2,433 | 0.1 |
| 14 | fe61b9d1 | 4,400 | 340 | **909** | 3,318 | 388 | 1,756 | 0.0 |
| 15 | fe61b9d1 | 4,400 | 466 | **966** | 3,253 | 402 | 1,844 | 0.0 |
| 16 | fe61b9d1, `--real-clients` | 2,400 | 662 | 1,777 | 5,544 | 1,237 | 5,195 | 0.4 |

A trade took 5.5 ms at 4,400, against 5.5 to 5.8 for c2dc0eaf on another machine, and 5.3 ms at 4,800, against 5.4 to 5.5. That is 2 to 4% less, and too little for a step of a tenth to show. Run 15 had no run of 8315baf before it.
With real clients there is still no rate that is known to hold. The baseline, ce65ee4, was not run.

**Two limits lie close together.** CPU binds at about 5,200. From about 4,400 the beat is at 400 ms, the whole run's p99 is already 700 to 940 ms, and one slow second decides. [A shorter beat is worse](cpu-a-trade.md#the-beat-when-cpu-is-short).

## The first tuning

The aim was at least 5,000 trades a second at a p99 of 1 s, and if possible 20,000, with 64 dealers, the gateways and the load on 32 cores.
**On a Xeon with AVX-512 IFMA we reached 5,000 in three runs and 6,000 in one, against the [baseline](baseline.md)'s 1,800. On an EPYC without it, 3,200 against 1,400. 20,000 is missed.**

The Xeon was free of other work only at the very end, for [twelve runs](#earlier-builds). All the tuning was on the EPYC, a virtual machine with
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
The [reports](reports/one-machine/README.md) also have short runs at other rates and committee sizes.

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

    go test -exec 'env GODEBUG=cpu.avx512ifma=off' -run - -bench . -cpu 1 ./internal/crypto/group ./internal/crypto/sign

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

## Earlier builds

These are all the runs on the Xeon, in order, with the machine otherwise idle. The baseline's limit lies between 1,800 and 2,500, and that of d4d9393 between 6,000 and 7,000: about three times as much.

| Run | Commit | Offered a second | Saved | p50 | Worst p99 | CPU a trade, all processes |
|---|---|---|---|---|---|---|
| 1 | d4d9393 | 5,000 | all | 258 ms | 499 ms | 4.8 ms |
| 2 | baseline | 1,800 | all | 296 ms | 502 ms | 14.7 ms |
| 3 | d4d9393 | 5,000 | all | 254 ms | 503 ms | 4.8 ms |
| 4 | baseline | 1,800 | all | 262 ms | 459 ms | 14.4 ms |
| 5 | d4d9393 | 5,000 | all | 295 ms | 829 ms | 5.0 ms |
| 6 | baseline | 1,800 | all | 321 ms | 553 ms | 15.3 ms |
| 7 | d4d9393 | 7,000 | all | 1,208 ms | 4,428 ms | 3.9 ms |
| 8 | d4d9393 | 6,000 | all | 296 ms | 793 ms | 4.3 ms |
| 9 | baseline | 2,500 | all | 695 ms | 6,501 ms | 12.5 ms |
| 10 | 9db3830 | 5,000 | all | 250 ms | 463 ms | 4.8 ms |
| 11 | baseline | 1,800 | all | 295 ms | 510 ms | 14.8 ms |
| 12 | 9db3830 | 5,000 | all | 268 ms | 480 ms | 4.9 ms |

On the EPYC, at 3,200 a second (`--scale 0.16`), three alternating runs each saved every trade. The worst p99 was 2,283, 736 and 629 ms at 00ff582, and 957, 651 and 656 ms at dd06471, with the same CPU a trade.
The first pair's host kept the cores waiting for 109 and 54 s in all, and the others' for under 16 s.
Three more pairs gave 2,026, 666 and 800 ms at dd06471, and 1,066, 622 and 954 ms at 3a16aab, again with the same CPU a trade. So that rate is at the edge: three of these twelve runs missed. Their reports were not kept.
With standbys (`--nodes 128 --scale 0.12`, 2,400 a second), the change to catching up made no difference that three pairs could show: 1,260, 597 and 657 ms at a35b596, and 657, 732 and 674 ms at a16ef77, with CPU within 1% in the median.

With two other cores busy, 5be602e and d4d9393 gave 781 and 745 ms at 5,000, in one run each. There is no report of those two.

## Against 55a26c1

The aim was 1.75 times the rate that 55a26c1 holds, in three alternating runs of three, after [the beat](beat.md) and [frames](frames.md). **We reached about 1.5.**

    CGO_ENABLED=0 go build -trimpath -o bin/ ./cmd/...
    bin/sealed-lab run --workload workloads/peak.json --nodes 64 --no-taps --scale X --json

These are all the runs of the comparison, in order, on the EPYC. Runs 1 to 6, 7 to 12, 13 to 16 and 17 each had a fresh machine. Steal is from `/proc/stat`, over the whole run.
Every trade was saved and settled, no read failed, and no check found a violation. We kept the figures but not the reports.

| Run | Commit | Offered a second | p50, ms | p99, ms | Worst p99, ms | CPU a trade, µs: dealers | Gateways | Clients | Blocks | Steal, % |
|---|---|---|---|---|---|---|---|---|---|---|
| 1 | 55a26c1 | 3,000 | 9,890 | 21,113 | 25,326 | 5,897 | 999 | 2,145 | 230 | 16.3 |
| 2 | cf89601 | 4,400 | 587 | 1,015 | 1,132 | 3,570 | 423 | 1,733 | 215 | 4.1 |
| 3 | 55a26c1 | 3,000 | 486 | 1,141 | 1,622 | 5,761 | 864 | 1,700 | 315 | 7.2 |
| 4 | cf89601 | 4,400 | 559 | 845 | 1,001 | 3,563 | 434 | 1,733 | 216 | 3.3 |
| 5 | 55a26c1 | 3,000 | 368 | 704 | **960** | 6,029 | 893 | 1,656 | 329 | 1.8 |
| 6 | cf89601 | 4,400 | 534 | 894 | 1,048 | 3,552 | 422 | 1,701 | 237 | 1.0 |
| 7 | 55a26c1 | 2,700 | 316 | 751 | 1,037 | 6,759 | 947 | 1,724 | 334 | 0.6 |
| 8 | cf89601 | 4,000 | 471 | 739 | **799** | 3,808 | 429 | 1,656 | 276 | 0.8 |
| 9 | 55a26c1 | 2,700 | 287 | 504 | **591** | 6,509 | 945 | 1,616 | 337 | 0.6 |
| 10 | cf89601 | 4,000 | 432 | 748 | **866** | 3,839 | 407 | 1,606 | 297 | 0.1 |
| 11 | 55a26c1 | 2,700 | 286 | 465 | **545** | 6,636 | 956 | 1,615 | 338 | 0.3 |
| 12 | cf89601 | 4,000 | 391 | 697 | **727** | 3,841 | 401 | 1,580 | 307 | 0.0 |
| 13 | 55a26c1 | 2,200 | 277 | 560 | **722** | 8,042 | 1,087 | 1,743 | 338 | 1.2 |
| 14 | 256fedf | 2,200 | 170 | 340 | **412** | 8,168 | 617 | 1,659 | 659 | 0.3 |
| 15 | 256fedf, `--real-clients` | 3,000 | 500 | 905 | 1,141 | 4,557 | 809 | 3,587 | 226 | 0.0 |
| 16 | 256fedf, `--real-clients` | 4,000 | 787 | 1,621 | 1,861 | 3,750 | 722 | 3,182 | 223 | 0.0 |
| 17 | 256fedf, `--real-clients` | 2,400 | 1,046 | 4,038 | 4,737 | 5,890 | 1,096 | 4,139 | 222 | 6.4 |

**Our first guess was too high for both builds,** so we lowered both rates by a tenth. 55a26c1 still missed once at 2,700, in the first run on its machine, so the rate that it holds three times of three was not found.
We compare with 2,700 all the same: its other two runs had room, and it has held 3,200 in two runs of three on a quiet host. [The single pair that gave 1.75](beat.md#the-result) had a starved host, and three pairs did not bear it out.

**What limits it is the wait, before the cores.** At 4,400 the machine was about 75% busy in its busiest window. The beat is then mostly at 400 ms, and an ordinary second has a p99 of 700 to 800 ms.
So one spell of two to four seconds at 1.0 to 1.3 s fails the run. Each of the three runs had one or two, at different times, and we did not find their cause. [The beat's entry](beat.md#where-the-cpu-goes-now) has the profile.

**The saving in CPU comes with the longer beat.** At 2,200 a second the new build makes twice the blocks, and its dealers cost what the old ones did. Only the gateways are cheaper there, by 43%.

**Real clients double the clients' CPU,** and four gateways in place of two nearly double theirs. The machine was 88% busy at 3,000 a second and 96% at 4,000.
Run 17 was meant to find a rate that holds. It was the first on a fresh machine with a busy host, and its load sent up to 2 s late. That may explain its miss, but we did not repeat it.

**The fault workloads** each ran once on such a machine, and [all passed](earlier-figures.md#faults-on-one-machine). `siege` has the least room. Its worst seconds are just before its second change of epoch.

## At 4e1e733

The builds took turns on one fresh EPYC without IFMA, with the whole of `peak`. Every trade was saved and settled, with no violation. The ratio is still about 1.33, against the aim of 1.75.

| Commit | Trades a second | Worst p99 of three runs, ms | CPU a trade, ms |
|---|---|---|---|
| 8315baf | 3,600 | 1,552; **866**; 1,011 | 7.4; 6.8; 6.9 |
| 4e1e733 | 4,800 | 1,554; **741**; **834** | 5.4; 5.2; 5.3 |
