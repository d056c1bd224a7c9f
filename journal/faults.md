# Attacking the real cluster

Unless they say otherwise, figures are from a 32-core Xeon that was shared with other heavy work. That does not weaken a verdict on safety, and it makes every
wait below an upper bound. [docs/lab.md](../docs/lab.md) says what each fault and liar does.

## Where a liar stands

A liar could be a fork of the node, switches inside it, or a wrapper around its messages. Forks rot, and switches would put lying code in the
product. A wrapper that also reads the node's secrets file can sign and seal whatever the node can, and that was enough for all fifteen (c524714).
Two needed more than editing messages:

- `twins` runs a whole second node in the same process. One copy does not do: after a handover only one of the two holds the keys that
  reached the ledger. So the twin is copied afresh in each epoch.
  At first it lied only in its turn to propose. The order of turns is drawn afresh for each epoch, and in [one check](earlier-checks.md#the-check-of-3a16aab) two epochs ended after 47 and 31 blocks of
  lying, out of 64 turns each. Now it also signs a second vote in every other round. Double proposals are counted apart, so that `TestLiars` and the cross-check still demand one.
- `junk_roots` makes and certifies batches of its own, since changing a root changes the batch's ID under the honest gateway.

A fault that does nothing is a check that cannot fail, so each victim counts its lies, and none is a failed run. Nobody asks a standby
anything, which is why liars lure nodes to them with a vote from a later epoch. 0beabb5 excused a victim that another fault had killed, and so let a
fault pass whose victims were all down. Since 161263d some victim must feel it, and a pause is checked as it begins too.

## The five workloads

`sealed-lab run --workload workloads/NAME.json --dealers 64 --nodes 128 --scale 0.05 --json`. Every run on the busy machine is listed. In each, every honest trade
was saved, no read failed, every fault took effect and there was no violation.

| Workload | Commit | Worst window's p99 (limit) | The machine meanwhile | Also |
|---|---|---|---|---|
| `siege` | 60cf26e | **6,267 ms** (2,000) | load average near 280 | the worst window came before the first fault |
| `siege` | ca1c97a | **6,551 ms** (2,000) | no idle time from 10 s on | longest gap 4.3 s |
| `handover` | 2a1c613 | **6,806 ms** (2,000) | load average near 250 at the end | no second over 1.6 s until 92 s; pauses of 160 and 165 ms, 163 KB each |
| `blackout` | 1e7d02e | no limit | the last ten nodes to restart ran a build a few commits newer | resumed 1.8 s after the partition and 2.0 s after the power loss |
| `slow_dealer` | ca1c97a | **2,644 ms** (1,000) | up to 31% of the time in I/O wait | p50 267 ms |
| `complaint_storm` | ca1c97a | **1,605 ms** (1,000) | up to 32% in I/O wait | p50 276 ms; no honest trade refused or throttled |
| the same with no cheaters | ca1c97a | 387 ms | under 9% in I/O wait | p50 230 ms |

So only `blackout` passed there, and the slow seconds lined up with the machine's other work. On an otherwise idle 32-core EPYC
[all five passed](reports/shown.md#the-fault-workloads-on-an-idle-machine), on the given seed and a new one (161263d to 19ce653). The worst windows were 600 and 705 ms
for `slow_dealer`, 450 and 459 for the storm, 1,198 and 1,058 for `handover`, and 1,813 and 1,212 for `siege`. The code had become faster
in between, so the idle machine is not the only difference.

With 16 dealers, 32 nodes and victims scaled in copies of the workloads, `handover`, `siege` and `blackout` passed at scale 0.01 (60cf26e).
`slow_dealer` missed, at 1,364 ms, and after the fixes below reached 398 ms with its data in memory (ca1c97a), which changes two things at
once. The storm and its twin without cheaters, run side by side in memory at scale 0.02, gave 340 and 349 ms.

## What a bad trade costs

In the storm a bad trade caused 63 KB of traffic and a good one 53 KB, which misses the aim; with 16 dealers it was 20 against 23. A refusal is
only a bit. But a trade with 21 victims needs the acks of exactly the other 43, so its batch is certified a second time, and a certificate
goes to every dealer twice. That cost is for each batch and not each trade, so it weighs most at low rates. 1433b24 waits 50 ms instead of
20 before the first certificate of a batch that has a doubtful trade. On the idle machine a bad trade then cost 54.3 and 55.7 KB in two storms, against
53.6. That is nearer, and still a miss.

## A third of the committee, all of one kind

Ten dealers, three of them liars (or one gateway of two), 50 trades a second, a handover, data in memory, at 1e7d02e. The p99 of saving was
255 to 290 ms for all but `hollow` (432), `censor` (728) and `selective` (1,196). Reads stayed under 160 ms for all but `dripper`, at 6,046 ms,
which 5ef0b51 brought to 1,237.

## What was found

No fault broke a promise: not in these runs, nor in 36 random mixes of power losses, partitions, lost disks and liars around a handover of seven
dealers, made by a script that was not kept. All five bugs ([bugs.md](bugs.md)) were about a peer that is neither dead nor quick. A dead peer fails at once, and every path had been
tested with those. The worst was a dealer with 2 s of delay, which fell behind for good and sent 26,000 writes in 13 s trying to catch up;
after the fix it sent 7,500 in a whole run of 16 s. The report did not show it, since the other dealers carried on. Its memory, 354 MB against 122, did.

My wrong guess was that the slow reads came from too few seats being named. That was one cause, but the 6 s were spent asking the last
committee for keys that it had destroyed.
