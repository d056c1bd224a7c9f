# The beat at a handover

## The problem

On [the grid](what-a-batch-waits-for.md), every stage of a batch took twice as long for 18 s after a handover, and nobody knew why. On one machine, `crest` had a worst p99 of 1.2 to 1.7 s against a limit of 1 s.
The suspects were cold links and tables, erasing, standbys' rebuilds, reads through the vault, members' new tables and long waits before a retry. The trace found two faults elsewhere, in the gateways' beat and in the pace of blocks. **Both are fixed, and one machine still misses its limit, at 1.3 to 1.6 s.**

## The grid's twenty seconds

Four things in the grid's record fit a beat of 400 ms in place of 200, and so batches of twice the size.

- Every stage doubled, even a dealer's unsealing and its keeping of spares, which have no cold state. The number of spares for a batch did not change.
- The median was level at 1.6 to 1.9 s from second 49 to 64, and fell to 1.1 s within one second. A cache that warms would give a slope.
- Three gateways made 946 batches, or 315 each. A beat of 200 ms for the whole load would make 350, and 18 s at 400 ms leave 305.
- The rule for [a crowded ledger](noisy-hosts.md#the-beat-of-a-crowded-ledger) had two stable states, which is [bug 1360](bugs/1360-a-handover-doubled-the-beat-of-a-crowd.md).

The model in `crowd_test.go` runs the real rule for each gateway. A batch takes three to four times the gateways' mean beat, as on the grid. The table gives how long a gateway had the longest beat in the minute after a pause, over eight seeds.

| Gateways whose batches are listed | Pause | Before, s | With a crowd that lasts 10 s |
|---|---|---|---|
| 20 | 0.6 s | 0 | 0 |
| 20 | 1 s | 6.2 to 6.5 | 0 |
| 20 | 2 s | 6.3 to 42 | 0 |
| 18 | 0.6 s | 6.4 to 44 | 0 |
| 16 | 0.6 s | 44 to 46 | 0 |

The grid's pause between blocks was 0.6 s, and the batches in flight were lost too. At least one of its gateways was starved. With 15 gateways, as when a site is lost, the old rule left the middle beat with no pause at all.

**This cause is inferred, and was not seen on the grid.** Real processes with 4 dealers and 16 or 20 gateways on four cores did not show it either: their pause was 0.2 s, and the old rule kept to 200 ms.
Offices that were behind also read their backlog through the vault in those seconds, and that cost remains.

The change costs a ledger of 5 to 13 gateways something. Just after their beat has doubled, they count the batches of the shorter one, and may then keep to 200 ms for 10 s. To count the gateways themselves would be exact, but a block does not name them.

## One machine

[This script](prototypes/trace-a-handover.py) prints each second of a run. These runs are of `crest` at 3%, cut to 43 s, with 64 dealers, 128 nodes, four gateways and 4,000 real clients, on an idle machine of 32 EPYC cores without IFMA.
The round is called at second 25. This is the middle one of three runs before any change that bears on four gateways.

| Second | What happens | Median and p99, ms | Beat, ms | Until the acks, and from then to the block, ms | Cores: nodes, clients, idle |
|---|---|---|---|---|---|
| 23 | Calm | 444, 714 | Mostly 200 | 130, 104 | 16, 4, 7 |
| 25 | Drawing and Keying | 1,038, 1,632 | 200 | 212, 284 | 24, 3, 3 |
| 28 | The notice is near | 764, 1,050 | 400 | 161, 359 | 16, 3, 8 |
| 31 | The closing | 1,043, 1,534 | 400 | 137, 126 | 18, 4, 6 |
| 33 | Members learn the committee | 1,086, 2,080 | 400 | 194, 242 | 17, 7, 4 |
| 36 | Rekeys | 899, 1,216 | 400 | 183, 414 | 16, 4, 7 |
| 39 | The handover is long over | 892, 1,261 | 400 | 168, 402 | 16, 5, 7 |

CPU is short in the first seconds of the draw, and again just after the closing. The rest is waiting, with a fifth of the machine idle, and it seemed to have two causes.

1. **Blocks of notes put the blocks of trades out of step,** which is [bug 1361](bugs/1361-blocks-of-notes-held-up-trades.md).
2. **The burst doubles the beat, and it stays doubled.** In calm, the longest beat saves the nodes only one or two cores of 16. So I guessed that the middle one would do, and that was wrong.

The builds ran in turn, three times each. Every deal was saved, with no violation.

| Change | Worst p99 before, ms | After | To hearing: before | After |
|---|---|---|---|---|
| Notes share the blocks of trades | 3,935\*, 1,693, 1,643 | 1,575, 1,289, 1,627 | 5,788\*, 2,634, 2,253 | 2,591, 1,802, 2,121 |
| With that, a busy machine goes to 400 ms only for a queue of 250 ms, and not of 100. **Not kept** | 5,081\*, 1,597, 1,605 | 4,045\*, **3,700**, 3,677\* | 6,749\*, 2,421, 2,734 | 5,075\*, 4,967, 5,836\* |

\* The host kept 60 to 167 s of CPU from each of these runs, and 2 to 17 s from the others.

In seconds 34 to 41, the first change took the wait for a block from about 360 ms to about 190, and the median from about 880 to 700. Its two halves were not timed apart.
The two rows ran on different machines, and 1,597 and 1,605 are close to the earlier build's 1,643 and 1,693. So the gain in the worst p99 is small, and the clear one is in the seconds after it.

[The second change](prototypes/middle-beat-on-a-busy-machine.patch) lost in its one run on a quiet host, and the others say more about their host. The beat was back at 200 ms just as the members learnt the committee. The nodes then took 20 to 22 cores, and left the clients 4 or 5 where they wanted 7.
**The one or two cores that the longest beat saves are those that the clients need.**

## What stands in the way

- The worst p99 of one machine comes from the three seconds after the closing. In every run, the slowest 1% spent 0.4 s or more between their first call and their last.
- In all five runs that were over 3 s, that was 1.3 to 2.9 s, and 0.8 to 1.1 s more passed from the block's date to the receipt. A batch's stages took only 0.4 to 0.7 s meanwhile, and the load was late too.
  So the time probably went in the load's process, where some 2,000 members each verify the new committee. That process was not profiled.
- At a beat of 400 ms the p99 is about 1 s even without a handover. So this machine can meet the limit only if 64 dealers cost less in calm.
- A trade that the closing catches makes two saves in a row. On the grid it can be within 1 s only once a save takes under half of that, or epochs overlap.

## What was not built

| Option | Why not |
|---|---|
| Notes wait for one and a half of the gateways' beats | It would save the one extra block for each beat of 400 ms. But a lying gateway could then hold notes back for longer than it can today. |
| A node checks its new proofs for all its links in one batch | Those checks were 3% of the nodes' CPU in a profile of 16 dealers over the 9 s of a handover, and a batch would save half of that. |
| Quicker checks of notes | They were 8% in that profile, and handshakes 7%. No part is large by itself. |
