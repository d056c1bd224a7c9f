# How much a gateway takes on

**The problem.** Two demands pull apart. When all 40,000 controllers submit at one instant, a gateway should take everything. At five times
what the dealers can save, it should take a fifth and refuse the rest cheaply. In the first second the two look the same. A fixed bound suits
one cluster and one of the two cases, and a fixed cap for each member would stop the busiest honest one, which sends 9% of all trades.

Every run below was made once, on a 32-core Xeon shared with other work (load averages from 30 to 300). They show whether things collapse, and not what the ledger can do.

## What was built (0c1c2b6, 822cc7b)

- **A window that follows the delay.** It stands open at 32,768 while trades are saved within 1 s. Past 2 s it closes to two seconds' worth of the
  rate observed, by Little's law. Between the two it holds, so that it does not swing.
- **A short pipeline.** At most 6 batches lack a quorum. The excess waits in the gateway, where it makes batches larger and so cheaper, and
  is refused after 3 s. That bounds the first seconds of an overload, before the window has seen anything.
- **Shares that bite only when the room is nearly full.** A member may hold twice what is free. One with 9% of the trades is not limited until the room is 96% full, and a lone hog stops at two thirds.
- **Appointments.** Each refusal names the moment after the last one's, so a refused crowd returns at a roomful a second (half that since dea709c). The refusal comes before the body is read.

In a model with one queue (`go test ./internal/gateway/admission -v`), at five times capacity:

| Capacity a second | Most unsaved at the onset | Then saved | Then unsaved | Then delay |
|---|---|---|---|---|
| 500 | 8,183 | 100% | 999 | 2 s |
| 2,000 | 24,733 | 100% | 3,999 | 2 s |
| 10,000 | 32,768 | 100% | 19,999 | 2 s |

## When the dealers are the limit

`sealed-lab run --dealers 16 --gateways 1`, trades of 2 KB for 20 s, with the dealers held to two cores by `taskset -apc` (2ea8e2e, before the vector arithmetic).

| Offered a second | Saved a second | Best 10 s | Window | Gateway's peak memory |
|---|---|---|---|---|
| 1,500, about all it can hold | 1,357 | 1,643 | | 597 MB |
| 7,500 | 1,384 | 1,639 | 3,200 to 5,100, from the 12th second | 3,181 MB |

The rate holds. With 64 dealers on four cores, two gateways and 5,000 offered (98c7f2e), 1,254 a second were saved and the best 10 s had 1,674, with no batch missed by any dealer of the gateway watched.

A burst of 40,000 (`"arrivals": "burst"`, 4 dealers, 2 gateways, 1e9b05f) was all saved, with a p99 of 3.3 s, splitting included. It has not been run with 64 dealers.

## When the gateway is the limit: two mistakes

**Locks.** The first version kept its counts under one mutex and its pipeline under another. With the gateway held to one core and 10,000 trades a second
offered, saving stopped altogether. A goroutine dump showed 31,582 calls queued for the first lock and 16,901 for the second. Behind them stood
the goroutines that follow blocks and close the window, which was still wide open after 12 s. The backlog had moved in front of the thing that was meant to bound it.
Now the room is a few atomic counters, and calls reach the pipeline through a channel.

| Same run, 4 dealers | Saved by the 18th second | Most goroutines seen |
|---|---|---|
| Mutexes (a5412df) | 3,346 | 66,346 |
| None (98c7f2e) | 30,937 | 33,061 |

**A timeout on deliveries.** A delivery was sent again after 6 s, to recover from partitions. Under overload that would have a dealer redo its slowest work. Links
notice a dead peer by themselves within 4 s, so it is now a minute (a5412df). This was found by reading, and no run isolates it.

## The cost of a call

`GOGC=300 go test ./api -bench Submit -cpu 4`: 7 KB each way, 800 calls at once, CPU of both ends, two runs each (707e2e7; the variants are one-line changes and were not committed).

| | µs a call |
|---|---|
| HTTP/2, all calls on one connection | 349, 382 |
| HTTP/2, a connection for every 100 calls (chosen) | 193, 189 |
| HTTP/1.1, a connection for every call | 178, 165 |

HTTP/1.1 gains a tenth, and would need 40,000 handshakes for a burst. The profile is flat: no function above 11%.

## When reads come too

The runs above had no reads. With the peak's reads and settlement, [saving fell to nothing](measuring.md). `make show ARGS='-run Overload'` reproduces
that: it raises the rate until the cluster falls behind, and then offers five times its best for a minute. Other work shared the cores throughout
(load averages from 58 to 256), and moved a cluster's capacity twofold within a minute. So these runs tell a collapse from none, and little more.

| Dealers, cores | Commit | Saved a second, in each 10 s | Of the best | Settlement behind |
|---|---|---|---|---|
| 16, 2 | 680c0c4, before | 268, 329, 21, 1, 0, 0 | 8% | 89 s |
| 16, 2 | a5ab59d, reads yield | 756, 480, 482, 626, 727, 285 | 42% | 93 s |
| 64, 8 | a5ab59d | 830, 297, 578, 962, 748, 1,154 | 52% | 92 s |
| 64, 8 | 37e3a0e applied to 98ac3ce, larger batches | 753, 810, 532, 1,412, 1,122, 974 | 43%, of a best half as high again | 31 s |
| 64, 8 | 2d24f88, fewer at the dealers | 889, 1,015, 913, 826, 821, 383 | 42% | 39 s |
| 64, 8, and 4 for the gateways | 2d24f88 | 2,104, 3,137, 2,912, 2,196, 2,518, 1,669 | 72% | 6 s |

**Reads took the dealers' time.** In a profile during a collapse, half of a dealer's samples were reads. Trades were being shed, but reads fall due
with the trades that are offered, and each goes to 22 dealers. When all were slow, a read went on to all 64 after 300 ms, and so did a look-up.

- The first guess was a window for reads that follows their own delay. It is there, but it cannot be enough: a read passes through no queue, so it
  stays prompt while it starves the trades. While trades are overloaded, each kind of question gets a 64th of their window. Without a quorum it does
  not, since then reading is all that is left to do (87a6c05).
- Hedging waits for twice what the fastest 22 dealers take, which 21 liars cannot raise. Only denials send a look-up to everyone.
- A dealer works on four questions a thread, and sheds one that has waited a second. A gateway that hears this from 22 asks no more (af472cc).

**That stopped settlement.** Reads of one trade had one desk and reads of many another. A full room lets trades in singly, so some batches hold one,
and settlement waited at such a batch among 8,000 other readers until the load ended. It is now known by what it asks for, columns (37e3a0e).

**The window made batches small.** With the room full, batches had 160 trades, and the dealers made 4.4 blocks a second of them. A crowded gateway now
keeps two unfull batches on their way and lets the next grow (37e3a0e). They then had 400 to 500, and the best 10 s on the ramp went from 1,472 to 2,184.

**The onset dug a hole.** Six full batches at slow dealers are ten seconds' work, so members sent their trades again, and saving sagged from the 15th second
to the 25th. Dealers that take over a second now get two (45495b5). Judging that by the oldest waiting batch alone failed in simulation: the limit
opened each time that batch was answered (c14eaaf).

**Not the cause.** Column repair was a suspect, and did not appear in the profiles. Gateways' memory is mostly the onset's, and falls back: one
went from 1.3 GB to under 1 GB within 25 s while the overload went on, with about 0.4 GB live.

**What still costs.** Refusals. A gateway turned away 4,500 trades and 1,500 reads a second while it saved 700, and most of its profile
was HTTP/2, TLS and Connect. That is with a full room refusing before it checks a token, and sending the overflow away for 10 to 20 s.
The SDK tries every gateway on its own clock, so retries grow with the number of gateways. Making it wait that many times longer is untried, because it would
slow the recovery from a stall. An SDK that held back a whole process's calls would pass this test and prove nothing, since real controllers share no process.

## Five times too much

On an idle machine `TestOverload` saved 62% of its best, and a gateway took 2.3 GB. It now saves [70 to 79.6%, in under 900 MB](reports/shown.md#overload). **80% is still missed.**
Figures here are from idle 32-core EPYC virtual machines, a fresh one for each table and up to a fifth apart in speed. Each is one run.
Settings were varied through the environment, in builds that were not kept.

**What a profile and the gateways' metrics showed.** Three things, of which we had guessed only the first.

1. A refusal costs about 100 µs, nearly all HTTP/2 and Connect, and there were 8,000 a second. It already came before the body was read, so there had to be fewer.
2. At the onset a gateway with two threads made a goroutine of every call. Acks, blocks and its own ticks queued behind them, and it answered no request for
   metrics for up to 20 s. That was the memory.
3. The window shrank itself. The nodes took 6.5 of their 8 cores whether they saved 300 a second or 1,400, since so much goes on blocks and batches as such. So
   the delay stayed over 2 s however small the window, and a smaller window made smaller batches.

**What was kept.**

- **A line for each member** (f34ae78, 223ae42). Once every gateway has refused a trade, it scouts for its member, whose other trades wait, the new ones unsplit.
- **Narrowing on slow acks** (f34ae78, dea709c), which come seconds before late saves. For 10 s the window then also keeps room for two full batches, at a delay of about 3 s.
- **Fewer called back** (223ae42, dea709c): half a roomful of trades a second, and ten questions for each place at a desk in place of 1,000. A question doubles its wait when it is shed again.
- **A turnstile** (d06abd7, 5be602e). A gateway with a long run queue is slow to accept connections. Its garbage is capped at 256 MB, down from 384.
- **At most 16 connections that have yet to open** (5b23f86). Without that the SDK dialled on, and 11 and 18% of failed attempts were `unavailable`.

The first try held back only new trades, and narrowed only on a long queue. It was not enough, since the tens of thousands sent at the onset went on retrying.

| First try, whole test | Of the best | Gateway, MB |
|---|---|---|
| A line for each member | 56% | 1,055 |
| One line for the whole process | 65% | 2,405 |
| For each member, and a target delay of 3.5 s | 67% | 1,212 |

The later trials skip the ramp, and offer 6,900 a second. They give trades saved a second in each 5 s.

| Pacing every read from a member's connection (f34ae78) | Saved | Trades in a batch |
|---|---|---|
| A line for each member | 304, 390, 86, 235, 216, 233 | 30 to 160 |
| The same, with a target of 3 s | 484, 624, 542, 495, 646, 450 | 60 to 360 |
| One line for the process | 539, 614, 615, 456, 498, 333 | 100 to 170 |
| The same, paced harder | 684, 517, 582, 586, 551, 393 | 80 to 210 |
| The same, with a target of 3 s | 670, 644, 792, 165, 178, 321 | 70 to 210 |
| The same, not paced | 359, 807, 932, 1,271, 1,197, 1,388 | 150 to 550 |

That was our wrong guess. It kept the gateway responsive and made all else worse, probably because a call takes its place on its headers and then waited for its body.

| Not paced (223ae42) | Least window | Saved | Gateway, MB |
|---|---|---|---|
| A line for each member | 1,024 | 271, 338, 911, 1,203, 894, 1,055, 957 | 981 |
| | 2,048 | 303, 870, 1,082, 1,662, 1,318, 1,443, 1,413 | 857 |
| One line for the process | 1,024 | 227, 1,210, 1,306, 1,485, 1,335, 988, 1,514 | 1,576 |
| | 2,048 | 482, 1,429, 1,136, 1,570, 1,083, 1,376, 1,507 | 1,105 |
| And a target of 3 s | 3,072 | 738, 1,235, 1,146, 1,651, 1,545, 1,244, 1,528 | 986 |
| And one unfull batch on its way, not two | 2,048 | 353, 987, 1,598, 1,460, 1,388, 1,512, 1,528 | 884 |

One line for the process has the better onset, and might pass the test. We kept a line for each member: real controllers share no process, and one member's
excess should not hold up another. A least window of 2,048 at all times failed the model's test, with a delay of 4.1 s at 500 a second. So it holds only while acks are
slow. That test has no slow acks, and a real cluster so small would see that delay.

| Pacing new connections (d06abd7) | Runnable for each thread | Least window | Saved | Gateway, MB |
|---|---|---|---|---|
| A line for each member | no limit | 3,072 | 264, 909, 1,354, 1,260 | 1,594 |
| | 64 | 2,048 | 170, 545, 552, 851 | 871 |
| | 64 | 3,072 | 203, 435, 888, 1,206 | 1,017 |
| | 64 | 4,096 | 480, 1,047, 1,001, 1,221 | 1,017 |
| | 8 | 3,072 | 521, 1,151, 935, 1,184 | 724 |
| One line for the process | 64 | 3,072 | 685, 1,108, 1,144, 1,129 | 749 |

The limit is 8 once the window has begun to close, and 64 before. It can slow members who are not yet connected to ten a second, so it lapses after 8 s without respite.
That was added on reading the code: the lab's members share connections, and no run has had 40,000.

**What it costs elsewhere.** `sealed-lab run --nodes 64`, once each, before the changes (3d78321) and at dea709c, where the limit was always 8.

| | p99 before | After | Gateways' CPU a trade, µs | Gateway, MB |
|---|---|---|---|---|
| `peak` at 0.16, worst window | 783 ms | 971 ms | 830, 834 | 704, 582 |
| `burst` at 0.16 | 2,025 ms | 2,068 ms | 844, 773 | 640, 535 |
| `burst` at 0.32 | 3,755 ms | 3,813 ms | 708, 789 | 732, 626 |

The host was busier during the second set, but the turnstile may have cost `peak` its 190 ms, which is why the limit is now 64 while all is well. The one later run of `peak` on
such a machine had a starved host, and was cut off unfinished after about 135 s. One on a Xeon at a load average of 250 saved all 209,345 with no violation, but with a p99 of 30 s.

So we went on, with 3206644 for before and 5be602e for after. On a third EPYC, whose host was starved, `peak` at 0.16 missed 1 s in all six alternating runs against 4e4e264, and two of the three new ones saved under
half. But those two had lost three to eighteen times as much to the host as the old ones. To starve both alike, we ran them side by side on a Xeon, each held to some of its cores with `taskset`:

| Cores, and `--scale` | Before | After |
|---|---|---|
| 14, 0.16: worst p99 in three pairs, all saved | 15.4, 12.0, 24.1 s | 21.7, 13.0, 9.4 s |
| 7, 0.16: saved of 209,345 | 67,763 | 76,619 |
| 7, 0.08: saved of 104,976 | 70,718 | 75,163 |

There is no sign of a collapse that the old code lacked. On 64 VMs `peak` gave 478 ms, against 495 earlier. In `burst` on one set of VMs the slowest trade took 1,805 ms before, and 3,042 and 1,840 after,
while a gateway's peak fell from 1,446 MB to 862 and 802. `two_handovers` gave 2,211 ms with no control on those machines, so the changes are not cleared of that.

## What is left

- **The onset.** The first 10 s save about half of the best. Every busy member must be refused by every gateway before its line forms, and a trade that already waits for a
  connection does not learn of that. Preparing a trade only when its batch is cut, and refusing before Connect sees the call, are untried.
- **Blocks.** Dealers short of CPU still make two a second. Fewer would leave more for trades.
- **Refusing is not free.** A gateway on one core with 10,000 a second offered saved 400 to 900 a second while the offer lasted, against about 3,000 afterwards. Only more gateways cure that.
  With 64 dealers and both gateways all on two busy cores nothing was saved, before the locks went; that run has not been repeated.
- **One stream for many members' trades** would avoid most of the 190 µs wherever one process speaks for many controllers. It was not tried, because a lone controller would gain nothing.
