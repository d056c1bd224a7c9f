# Attacks on refills, pages and the changes up to 8275169

A model that had written none of the system read most of what changed after c2919bd, and attacked what looked weakest. It lost no trade, and got no wrong answer.
It had three or four cores of a crowded machine, with files in memory, so nothing here met a loss of power. Each cluster was run once.

## Real processes

**Refills, at e7c957a.** Seven operators had 14 nodes, and volumes of six trades. Meanwhile trades were saved, gateways were paused, and a settlement into a file was killed every few seconds.
Two archives at a time were emptied, or had every dropped file cut short, until all seven had been struck. Their nodes were killed or wiped while they refilled. Two dealers then had both copies of their base, or of their catalogue, damaged.
Afterwards every node gave the right order and passed an audit, and the file was right. Three different sets of three dealers each gave all 148 trades alone.

**Pages, at e7c957a.** Four dealers went through 330 handovers. Members read or settled 128 times, with no checkpoint or an old one, 16 of them torn. About half followed an attempt that was killed.
Every answer was right. The slowest took 5.1 s, and 10.1 s once gateways were paused and a node was wiped.

**The promise check** had 7 dealers, 14 nodes, archives and 100 trades a second. Both runs held, and their judge noticed all 22 forgeries. Only these runs and reading covered the signing record and the detour.

| Seed | Product | Scenes | Honest trades, all saved |
|---|---|---|---|
| 1799443845 | e04b939 | 9 | 29,877 |
| 1799446278 | The code of 8275169 | 9 | 45,762 |

## New rules

| Rule | Attack | Result |
|---|---|---|
| No new proof of the tip while one is overdue | A call with 3 s joins the batch of a patient one | It failed, having asked nobody. That was mended before the rule landed |
| Settlement takes the rest of an entry whole | Twelve cases of shards, gaps in grants, a narrowing link, a hung gateway and a revocation | No position was missed or doubled |
| A late copy keeps a pool mate serving | Mates that trickle copies, in the scheduler's model | It was no slower in any of 16 groups of cases |
| A longer target beside slow blocks | One batch that is never ordered, in the window's model | The worst wait at five times the capacity rose from 4 to 7 s. The rule [stayed out](bugs/258-the-window-closes-on-fixed-costs.md) for other reasons |

## What is left

Both cost only time, and neither has a test.

- **A pool mate that trickles from its first copy can slow a node for minutes.** In the scheduler's model 600 columns were due, and the other seats answered at once. With a copy each 0.5 s, 247 were still lacking after 90 s.
  If the mate sent 200 promptly first, all had come in 14 s. The first case also took over 90 s before the fix of [bug 261](bugs/261-queued-copies-are-rebuilt.md). We guess that each lapse of the mate ends the backlog, and so restarts the 10 s before a bypass.
- **By reading, a thief of an old committee's keys could have a refill write false seals.** Fetched seals are not compared with the common file's headers, and a node trusts the root of a file that it has just made. A read or the scrub would find the file false, and have it made again.

## Changed tests

- `TestWorkloads` is [less strict than it was](workloads-on-one-disk.md): three of its five workloads no longer meet slow syncs in `make test`.
- `TestACallKeepsItsDeadlineBehindACrowdThatHasTime` caught four of five mutants, as the old one did. It missed the fifth until it bounded the worst crowd too. [Both catch that one only now and then](bugs/158-calls-outlive-their-deadline.md).
- The tests that changed for bugs 256 and 260 are as strict as before.
- The tester itself changed `spoil-archives` and [the twins](bugs/257-a-twin-waited-for-its-archive.md), and nobody else has checked that.
