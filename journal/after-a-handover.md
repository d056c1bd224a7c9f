# What a handover costs after its closing, and in Keying

**The three changes to reads are [not in the code](refused-work.md).**

## The problem

On the grid the median stayed above 0.5 s for most of the time after the first closing, against 0.33 s before, and the worst p99 was 1,764 ms. On shared cores, Keying stopped saving for 8 to 9 s. [The notice](notice.md) had cured neither.

## Reads

The first guesses were a kept beat, a reserve to be learnt again, repairs, rekeys and new links. The records of the eleventh cluster show no repairs, and the reserve has no memory to lose. The beat did stretch, but as an effect.
What followed the median was reading. The workload reads old trades at random, 2,000 a second, and after a closing all of those are of an earlier epoch.

| Seconds | Median, ms | Calls of `Read` a second, with stale ones | KB a second from gateways: in lists | Singly | To ex-dealers, singly |
|---|---|---|---|---|---|
| 20 to 24 | 310 | 2,054 | 4,319 | 1,953 | 0 |
| 44 to 48, in the grace | 620 | 3,636 | 932 | 6,096 | 4,010 |
| 48 to 52, as the grace is over but readers still try | 760 | 5,143 | 4,339 | 6,110 | 6,181 |
| 60 to 64 | 450 | 3,226 | 4,313 | 5,324 | 65 |
| 48 to 52, with the cure | 410 | 3,602 | 8,331 | 1,906 | 357 |

The 1,900 that go singly in calm are settlement's. The rest is [bug 251](confirmations-in-lists.md). In profiles of seconds 50 to 58, reads took 21% of the dealers' CPU. `siege` has the same counts after its handover.

| Option | Verdict |
|---|---|
| Confirmations in lists | Built |
| A single trade goes to the vault at once | Built. It needs the sitting dealers for its confirmation anyway. Ex-dealers stay the fallback, and settlement still asks them first |
| Lists for ex-dealers | Not built. It takes a new method, and leaves the wasted trips between 10 and 15 s |
| A dealer remembers confirmed headers | Built. Decoding whole blocks for them was 4.3% of a dealer. Its gain was not timed |
| The vault's answer also confirms the header | Not built. It would save a round trip and 44 multiplications a read, and changes the query in both SDKs |

With the first two, and the new recipients of notes below, one run on the grid had a worst p99 of **1,025 ms**, and a median of about 400 ms after the first closing. Those changes were not timed apart, and the machines were others.
After its second closing the median was 570 ms to the end, with the beat at 200 ms. That rest is not traced.

**Part of it is the lab's crowding.** In the eleventh cluster no machine had over two of the first committee. The drawn ones had three or four on five machines, and in `siege` five on one. Dealers then sent four times the bytes of spares.

## Keying

A wrong guess was that dealing and checking need a pacer. This is `perf` over 128 nodes that got about three cores, in core-seconds.

| | Their founding | 44 s of a Keying that never ended |
|---|---|---|
| Handshakes | 21.4 | 30.0 |
| Applying notes, in blocks and on arrival | 15.8 | 6.5 |
| Proving new keys on old links | 3.8 | 1.9 |
| Every participant's steps, with dealing and opening | 0.7 | 0.2 |

So [bug 252](bugs/252-slow-blocks-made-keying-slower.md) is a loop: a timer took slow blocks for censorship. There were three changes, and **the third was taken out again**. It is kept as [a patch](prototypes/window-of-offers.patch), and [bug 254](bugs/254-a-block-full-of-offers.md) is open.

1. A note goes to the next few proposers. Their number triples only once their turns have passed, and otherwise grows by one a second.
2. Without a notice, a winner dials another only once that one has offered.
3. Winners offer in the order of their seats, eight at a time, and four more for each second of the ledger's ticks.

With the first two, 128 nodes on about four cores finished Keying in 17 s, but still had 10 s without a block. Dealers were checking a block full of offers again in every failed round, which led to the third.
On 32 cores at 1,000 trades a second, with 8,000 real clients, the first two showed **no gain** beyond the noise. The worst p99 was 3,890, 1,497 and 1,054 ms before, and 1,094, 1,388 and 1,121 after. The host took a tenth of the CPU in the first run.

With all three, 80 nodes on ten shared cores had a longest gap of 654 ms in one run, against 3,222 and 7,582 ms before. A second run gave no report within its 70 s, and its log was lost.
The whole `handover` workload later had a gap of 7.5 s there, but its waits were already 5 s before any handover. Other work on those cores makes all of these weak evidence.

**Why the third went.**

- Keying takes up to seven blocks, and about 5 s if 21 winners are absent. Three of the model's tests had been loosened for it, which was wrong, and they have their limits back. They had allowed for that delay, and for up to 1,504 links where the first change alone took under 640. Most are those of offers that follow the quorum, which still go to all.
- Withholding winners in low seats use some of the 45 s of ticks. By an independent reading, a row of 16 to 21 lying proposers with blocks of 2 s could then void a draw, where 21 used to fall short. That takes corruption chosen after the draw, and waits of over 1.4 s.

| Not built | Why |
|---|---|
| A cap on the notes of a block | Senders would take a note that was left out for a censored one |
| Remembering checked offers between rounds | It helps only in rounds that fail. [A later trial](bugs/254-a-block-full-of-offers.md) showed no clear gain |
| The same rules for the founding | It has no trades to protect |

## The pacer

Package `pacer` replaces the two bounds on repairs, at the asking and the serving end. They now share half of the cores, and rest while a live batch or block is being checked, down to a quarter of that.
Each has a queue of its own, which answers [the earlier objection](notice.md#background-work) to one semaphore. It is fair by steps and not by time. Manifests are no longer bounded by cores, since the tip waits for them as it does for blocks.
Its rates are tested in simulated time. Its gain on a cluster was not measured.

Rekeys and notes are not under it. Their cost is paid within blocks, where nothing can wait, so they are spread at their source. And the goroutine that deals also seats the dealer.

## A trade that meets the closing

It still costs more than a round trip, and no change was made. The client repeats it at once. What it loses is the time that it had spent in a batch of the old epoch, which is up to a whole wait, and then the pause.
A gateway that stopped cutting batches early would only move that wait into its queue. Only epochs that overlap would end it, with the old committee's certificates ordered by the new. These trades are now the grid's worst seconds.

## One machine at a lower rate

"After" includes the window of offers, so the code without it has no such figure. These ran `two_handovers --scale 0.02 --nodes 128 --real-clients --no-taps`, which is 400 trades a second, on a virtual AMD EPYC of 32 CPUs. It was 65% busy in calm even so, and waited for its one disk 10% of the time. Every trade was saved, with no violation.

| Build | Worst p99, ms | Pauses, ms | Longest gap, ms | Core-seconds lost to the host |
|---|---|---|---|---|
| Before these changes | 15,943 | 317, 282 | 6,838 | 412 |
| After | 1,104 | 349, 419 | 482 | 15 |
| After, without handovers, for 35 s | 856 | | 270 | 45 |
| After, on another machine | 2,028 | 386, 428 | 461 | 792 |
| The same without handovers | 8,081 | | 1,419 | 1,898 |

So one pair met the margin of 500 ms, and **every pause missed its 300 ms** but one. That was not traced. The first row and the last two measure their hosts. Before the host slowed the first, its first handover's worst second had a p99 of 1,787 ms, against 1,194 in the second row.

## On one machine, at 8c3702c

These are three alternating pairs of `two_handovers` with `--scale 0.02 --nodes 128 --real-clients --no-taps`, without its faults and with them, on an idle EPYC of 32 cores without IFMA. That is 400 trades a second. Every trade was saved, with no violation.

| Pair | Worst p99 without handovers, ms | With | Added | Pauses, ms |
|---|---|---|---|---|
| 1 | 651 | 1,012 | 361 | 184, 246 |
| 2 | 518 | 1,266 | **748** | 168, 166 |
| 3 | 656 | 1,158 | **501** | 263, 177 |

Every pause is under 300 ms. The added 500 ms is met once of three. With handovers the standbys' CPU rose by 52 to 89%, and the controllers' by 29 to 41%, on the cores that the dealers use.
[A lower priority for standbys](standby-priority.md) took 145 and 281 ms off the p99 on a quiet host.
