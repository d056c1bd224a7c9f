# One beat for batches and blocks

Gateways cut a batch 100 ms after their last one, and dealers made a block 200 ms after theirs. An independent review of 55a26c1 measured that these two timers were over half of the median wait,
and that a quarter of the CPU was a fixed cost for each block and batch. A common beat, a reserve that is always on, light deliveries, reads in lists and timer slack are that review's ideas.
How the beat stretches, and that the gateway chooses the reserve, are not. [The specification](../internal/gateway/pipeline/doc.go) has the rules.

All runs here had 64 dealers, two gateways and the load on one 32-core EPYC without AVX-512 IFMA. Its host was at times starved, the figures move by about 5% from run to run, and each run was made once.
The options were switched by the commit "Switch the beat, the reserve, lists and timer slack by the environment", which the next one removes.

## The result

The whole of `peak.json`, with settlement and without taps, alternating. The later build, 5618a50, also has the frames and the new engine rules, so the gain is not the beat's alone.

| Build | Offered a second | p50 ms | Worst window's p99 ms | CPU a trade, ms: dealers + gateways + clients | Blocks | Core-seconds lost to the host |
|---|---|---|---|---|---|---|
| 55a26c1 | 3,200 | 8,518 | 12,864 | 5.6 + 1.0 + 2.0 | 231 | 397 |
| 5618a50 | 5,000 | 3,437 | 16,276 | 3.5 + 0.5 + 1.8 | 219 | 249, with the next workload |
| 55a26c1 | 2,800 | 465 | 1,043 | 6.1 + 0.9 + 1.7 | 314 | 202 |
| 5618a50 | 4,600 | 595 | 1,123 | 3.4 + 0.4 + 1.7 | 210 | 105, likewise |
| 55a26c1 | **2,400** | 335 | **855** | 7.3 + 1.0 + 1.7 | 331 | 137 |
| 5618a50 | **4,200** | 542 | **809** | 3.6 + 0.5 + 1.7 | 214 | 122, likewise |

So the rate held rose 1.75 times, and the rate just missed 1.64 times. That is one run each on a starved host, and not the three of three that the target asks for. None of these runs had real clients.

At 20 trades a second the median fell from 186 to 106 ms, and the worst p99 from 342 to 220 ms. **Under load on one machine the median is not halved**: the beat stretches, and spends latency on throughput.

| Faults, with 5618a50 | Offered | p50 ms | Worst p99 ms | Limit |
|---|---|---|---|---|
| `complaint_storm` | 2,000 | 487 | 744 | 1,000 |
| `dead_third` | 2,000 | 233 | 891 | 2,000 |
| `siege`, with taps | 1,500 | 392 | 1,489 | 2,000 |

Every trade was saved in all these runs, and no check found a violation.

## When to cut and when to propose

| Design | Verdict |
|---|---|
| Cut when a block arrives, with no clock | Not built. One batch at a time makes p99 twice the whole path, which we put at over 450 ms across three sites. |
| A fixed beat of 100 ms, as in the review | At 5,000 a second dealers took 5.6 ms a trade, against 5.1 before and 3.7 with a beat that stretches. It collapses sooner than two timers did. |
| A fixed beat of 400 ms | At 6,000 a second, 3.33 ms against 3.39: nothing, and four times the wait when there is room. |
| Stretch by the time to a quorum of acks, as the old gap did | Not built. That time grows with distance and with the batch, so far dealers would stretch it for nothing. |
| Gateways stretch, and blocks follow any certificate | The first build. In overload, certificates that missed their block made 117 blocks where there were about 65 beats. |
| **The same, and offers name the beat** | 96 blocks in the same run, and 3.0 a second over a whole `peak`, ramp included. Chosen. |

The beat has three steps so that gateways which disagree still cut together. There is no 800 ms, since a trade would then wait over a second.
The decision to propose lies in `HasWork`, so the engine knows nothing of beats, and its timeouts start after the wait.

**The first rule for stretching was wrong on many machines.** It took any delay beyond the epoch's quickest for a queue. But a longer beat makes larger batches, which take longer with no queue at all.
With 7122334, 600 nodes and 40,000 real clients at 20,000 a second, the beat went to 400 ms on machines that were 25 to 60% busy and stayed there: p50 601 ms and worst p99 1,364, against 254 and 654 for 55a26c1 with shared clients.
One machine could not show this, since CPU was truly short there, and the test's model had no time that grows with the batch.

### The rule that replaced it

Our first cure counted only a delay of over one and a half beats as a queue. That frees the beat on many machines, but on one it leaves the beat short until a long queue has formed.
No rule on delay alone separates the two cases: a batch took about 0.8 of a 400 ms beat on the full machine, and about 1.0 on VMs that were half idle.
So the gateway also looks at its own machine, and uses the first rule's limits while that is over two thirds busy.

The whole of `peak` on the EPYC, one run each, with the rule switched by the environment in a scratch build:

| Rule | At 4,400 a second: p50, worst p99, CPU a trade, blocks | At 5,000 |
|---|---|---|
| The first (7122334) | 564 ms, 1,544 ms, 5.50 ms, 218 | 681 ms, 3,918 ms, 5.39 ms, 216 |
| Long delays only ("Stretch the beat only for a delay…") | 447 ms, 2,638 ms, 6.35 ms, 469 | 585 ms, 4,530 ms, 5.67 ms, 334 |
| **Either, by how busy the machine is** | 538 ms, 1,098 ms, 5.66 ms, 225 | 634 ms, 1,478 ms, 5.43 ms, 230 |

The first and the last act alike on a full machine, so the gap between them is mostly noise from the host. All six missed 1 s.
Dealers that are short of CPU on machines of their own get only the slower rule. Having them report it in their acks would be better, and is not built.
Liars cannot use the new signal, short of loading the gateway's machine.

At first, time stolen by the hypervisor counted as busy. In a run of cf89601 across three sites, one gateway's VM was 36% busy and lost 41% to its host, so its beat stayed at 400 ms
and set the run's p99. Stolen time is now left out. That did not cure it: in a second run three gateways, with 18 to 24% stolen, ended on a longer beat, and p99 was no better.

The same runs on VMs showed a second fault. A block waited three quarters of a beat after the last, *and then* half a beat for batches on their way. At a high rate some batch always is,
so there were eight blocks for ten beats. The two waits now run side by side.

We also profiled a dealer's opening of a batch, to see whether the review's fixed-length hashes were worth a new format. Three quarters of its 12 µs a share is curve arithmetic,
and hashes are under a tenth, so we left the format alone.

## The reserve, lists and timers

These runs are 22 s long and overloaded, which flatters nothing but hides latency. Compare only within a row.

| Option | Dealers' ms a trade, and bytes a share | Verdict |
|---|---|---|
| No reserve; 18 seats | 4.11, 540; 3.76, 465 | Kept. |
| 18 seats; 20 seats | 3.45, 447; 3.39, 438 | 20 while the beat is stretched. One spare ack is too few when latency matters. |
| Call up after twice the time of the first f + 1 acks; after three times | 467 B; 438 B | The bytes show that about a sixth of the batches were called up for nothing. Three times. |
| Reads singly; in lists | 3.61; 3.76, and later 3.50; 3.39 | **Within the noise here**, where a read's two multiplications outweigh its call. The review measured 0.1 ms on a Xeon with IFMA, which is why lists stay. |
| Timer slack of 0.05; 0.5 ms, and in another pair 0.5; 2 ms | 4.22; 3.74, and 3.76; 3.50 | 1 ms. Go's monitor thread had been 7.5% of a dealer. |
| All of a block's certificates in one sum | Not built | Checking them is 1.9% of the machine, and one sum would save a third of that, by the review's figures. |
| One sync for the history and the key shares | Not built | They are two files, so that key shares can be destroyed. All syncs are under 4% of a dealer. |

The dealers used to choose the reserve themselves, and so all had to be sent everything. A gateway knows who is slow, and a light delivery is about 205 bytes a share in place of 540.

## What it costs

- A ledger with a trickle of trades makes ten blocks a second, not five. At 20 trades a second the dealers took 9.4 cores, against 8.5 before. Over two thirds of that is votes and their links. Blocks take twice the disk at such rates.
- A lone trade waits for the beat, 50 ms on average, where it used to go at once. A small committee has the same beat as a large one.
- With the beat stretched, an empty block from a censor costs up to 300 ms, and a read waits up to 133 ms for its list.
- A lying gateway can now draw a block every 60 ms, not every 200.
- Only 44 to 46 dealers hold the key shares of most batches, even when CPU is plentiful. Readers always preferred the 43 in the certificate.
- A lying dealer can switch the reserve off by refusing shares together with three others, as before.

## Where the CPU goes now

At 6,000 a second, by `perf`: dealers' unsealing 35%, controllers' splits 15%, readers 12%, dealers' answers 5%, votes and links 13%, gateways 7%. Two thirds of the machine is thus work for each trade, and most of that is curve arithmetic.

## For 100,000 a second

None of this has run at that rate. The store's cache now holds the last 16 blocks, from 6 to 72 MB, and the IDs in memory follow the traffic likewise. 192 batches stay decrypted, not 32.
Letting a checkpoint queue broke the bound on memory that `TestStartingAndMemoryDoNotGrowWithHistory` holds, so it is done only past 6,500 trades a block. A batch still holds 1,024 trades:
the rule that half a batch stays behind keeps the last one of a beat between 512 and that. A gateway still remembers only 2¹⁸ trades, which is 2.6 s there, and reads of older ones go singly.

## Attacked independently

- **Cancelled reads broke the gateway's limit.** A query that is put singly is cancelled at the dealer when its caller leaves. A listed one was still sent, while its place at the gateway was freed at once.
  Such a read now runs to its end. Dropping the query before its list goes would not do, since a member can cancel just after that.
- **Late liars make every batch call up its reserve,** because the choice of the reserve forgets who was late as soon as they answer. The cost is bounded, and [stated](../internal/gateway/pipeline/doc.go).
  Remembering who was late would not end it, since liars that are prompt for a while push honest stragglers into the reserve in their place. We did not build that.
- **The seeded search had never made a batch with a reserve.** With the call-up taken out, 16 seeds passed, and two of them failed once trades came in bursts of 20.
  With it left in, 228 trials with bursts on 7 and 10 seats checked 68,592 receipts, and broke no promise.
- By reading only: a list tells a dealer nothing that single queries do not, a bad query spoils no other in its list, and a lying gateway can raise a store's cache only to its ceiling of 72 MB.

## A second look at the profiles

These are the profiles of the run of 7122334 above, with 600 nodes on 64 four-core machines, and one `perf` record of 64 dealers on one overloaded machine at 1,500 trades a second.

**A dealer opened one batch at a time.** A batch took about 100 ms to its quorum of acks, with a round trip of 3 ms. We first suspected the disk that nine nodes share.
But the lab divided a machine's cores as if all nine were dealers, and gave each `GOMAXPROCS=2`. A dealer keeps one thread for votes, so the six batches of a beat, which arrive together, were opened in turn.
At a fifth of a core, that is 80 ms of a 400 ms beat. The profile gave it away by a fractional worker of the collector, which Go does not start with four threads.
The lab now divides the cores by the dealers that a machine holds on average. Runs on one machine are unchanged, and a deployment never had this limit.
With 7 dealers, six gateways and 12,000 trades a second on a quiet 32-core EPYC, in two alternating pairs of 12 s, the median was 146 and 156 ms with two threads, and 115 and 111 ms with four.
The dealers took 382 and 408 µs a trade, against 437 and 417. The run with 600 nodes was not repeated for this entry.

**A third of a standby's CPU was `pwrite`**, at about 3.7 ns a byte. A log that only grows fills the page cache with memory that a virtual machine has never touched, and we take the cost to be its host's supplying each page.
Standbys now drop all but the last 16 MiB from the cache, so their writes reuse the same pages. A program that appends and syncs 460 MB took 2.94 ns a byte to write on a fresh virtual machine, and 0.55 and 0.58 with the dropping included.
On a machine that had been busy for hours it was 0.52 against 0.70, so there the advice is a small loss. The effect on a whole standby has not been measured. Dealers keep their cache, since they serve reads from it.

| Option | Measured | Verdict |
|---|---|---|
| Gather each trade's columns and paths once for many seats, and encode deliveries in place | `BenchmarkBuild`, 1,024 trades, two alternating runs on a busy machine: 134 and 126 µs a trade before, 110 and 82 after | Kept. |
| Evaluate the proof at the seats straight to bytes | Not measured alone. By the profile, about 1% of a gateway | Kept. The same in a reader's redo would save up to 9% of settlement, which is 0.2% of one machine, and needs a second copy of the dealing. |
| Profile-guided compilation, from the five roles' profiles | User time of five benchmarks of splitting, preparing, building and opening, three runs each: every difference within the noise of about 15% | Dropped. The hot code is assembly. |
| Reuse the buffers of deliveries | Not built. They are a third of a gateway's garbage | A link may still be writing a delivery when a lying dealer replies to it, so this needs links to say when they are done. |
| Preallocate the log | Not built | Only blocks that were written before skip the file system's journal. That would double the writes, and CometBFT's log is opened for appending. |
| Fewer writes and wake-ups for votes | Not built. Writing to links is 11% of the one machine, and reading their headers 6% | Links already share a write among all waiting frames. A dealer's two votes are a round trip apart, so only fewer messages would help. |
| Encode a page once for eight standbys | Not built. Serving them is 5% of a dealer | Each standby asks at its own moment, so their pages differ. |

CometBFT formats its set of votes for a debugging line at every vote, whether or not that line is logged. That is 1.3% of the one machine, and out of reach without changing it.

One run of `peak` at 4,400 a second on the EPYC, sampled ten times a second, collapsed to a median of 5.8 s. Its host took 10 to 22% of the cores for 25 s, and the load itself ran late from the twelfth second.
All 64 dealers wrote their first table of IDs in the same second, the sixtieth. So checkpoints do not explain the earlier delays, but nothing spreads them over time either.
