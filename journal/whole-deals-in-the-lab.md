# Whole deals in the lab

## The problem

Every published figure was of bare trades at one site. Users make deals under keys, across regions, and their counterparties must hear of them.
A rig outside the lab showed how far apart the two are. On one idle 32-core machine, d4cfc1f8 saved about 5,000 bare trades a second, and made 500 whole deals.
That rig checked nothing and had no faults, so it could not judge the push that is meant to close the gap. The lab had to measure that path itself.

## The options

Except where a figure is given, these were weighed by reading, and only the chosen one was built.

### Where the delays come from

| Option | Verdict |
|---|---|
| `tc netem` in network namespaces | It is the most faithful, but needs root and a namespace for each site. |
| The dialler holds back its writes for the whole round trip | A call then takes the right time, but a vote takes twice its own, and a pushed block takes none. |
| The dialler delays both its writes and its reads | Each connection needs a goroutine that reads ahead, and must imitate deadlines. That is dear with 200,000 members. |
| **Each end holds back its writes for half** | Chosen. Only the dialler knows whom it calls, so it sends the distance in nine bytes before TLS. An idle connection costs nothing, and the check's own connections stay undelayed. |

The distances are in a file that a process reads once. The file of faults is read ten times a second, and 600 processes would each have parsed 450 addresses that often.
The links lose nothing and have no slow start, so they flatter large answers on new connections.

### How a deal is padded

Terms can hold 8 KB with extension fields, but those are decoded several more times and no guide uses them. So the note pads a deal, up to its limit of 4,096 bytes.
The grid's 8,000-byte trades, 2% of all, are plain trades under a key. The note is random text, so the search for leaked text works on deals too.

### How calls are counted

| Option | Verdict |
|---|---|
| The gateways' counters | They include settlement and the offices, and cannot tell a workload's read from an inbox's. |
| Separate clients for the workload's reads and resends | That changes the connections of `peak`, whose figures must stay comparable. |
| A counter in the context of each trade | It misses the calls that a client makes for itself, and so would flatter. |
| **Count every call, less those whose context is marked** | Chosen. It needed one hook in the SDK, `Options.OnCall`. A call that loses its mark counts. |

### How often members ask

The grid's workloads allow 2 s to hear, so a member asks once a second. No machine can serve 40,000 members that often, and each question takes a port.
So a part of the load has at most 256 questions under way at an office, and the rest wait. After the load, members that are owed nothing stop, so that every trade is heard and checked in the end.
That flatters the last seconds of a run which is far behind, and no others.

### What the check can see

The SDK refuses an entry that is a stranger's, and so would hide an office that leaks. The check therefore also lists inboxes unverified, after the run.
The tables are read with SQL, and not through the office's code, so that one bug cannot agree with itself. Offices on other machines are held to their statements.

Five bugs are planted in the office, and each is caught: an inbox that skips trades, an inbox of another member, a statement for anyone, a cancellation that ends nothing, and a rounded price.
Voids, second acceptances, replaced keys and write-offs are not played.

### The aged index

Replaying a billion trades would take 14 hours of the peak. So `store.Preload` hands random IDs to the store's own code for checkpoints and merges, with births at 20,000 a second up to now.
Their positions lie past any tip, where every reader ignores them. One index is built and its tables are linked into each node, since 64 copies of 25 GB fit no machine.
The nodes then share a cache, which flatters them. The earlier IDs are all dated, so this does not show what [keys with no time](undated-ids.md) cost.

## First figures

These are single runs on **four cores of a machine that others were loading**, with version 4 of the protocol. Counts are firm. Times and CPU are not, and small loads inflate the CPU for each trade.

| | `deals` | `site_outage` |
|---|---|---|
| Dealers, nodes and gateways | 4, 5 and 2 | 8, 12 and 4 |
| Members | 50, on a shared client | 40 real clients |
| Deals a second | 100 | 80 |
| Saved, and heard | All 3,480 | All 6,858 |
| Wait to save: median, and worst p99 | 71 and 177 ms | 307 and 1,424 ms |
| Wait to hear: median, and worst p99 | 780 and 1,272 ms | 1,820 and **4,243 ms, against a limit of 4,000** |
| Calls to gateways for each trade | 6.2 | 6.1 |
| The offices' CPU for each trade | 2.1 ms | 5.1 ms, for four |
| Members of the lost office heard again within | | 32 s |

Four of those calls are the look-ups and reads by which both parties rebuild a deal, one saves it, and the rest are the two proofs of the tip in each question.
With no hearing, 200 real clients made 2,360 deals at **1.003 calls each**, with a median wait of 86 ms. That run had 20 million aged IDs, which took about 18 s to build.
A member of a silent office waits out `office.Client.Wait`, which is 30 s, before it turns to another.

## On an idle machine

Each load ran three times, on 32 cores without IFMA. 500 deals a second among 400 polling controllers had a worst p99 of 0.28 to 0.42 s to the receipt and 1.44 to 1.51 s to hearing, with 6.9 calls each.
2,000 a second among 4,000, with no hearing, had 0.39 to 0.84 s, and 1.01 to 1.02 calls. These are the microseconds of CPU for a deal.

| | Dealers | Gateways | Clients | Office |
|---|---|---|---|---|
| 500 a second, heard by polls | 28,029 to 29,935 | 4,044 to 4,077 | 16,384 to 16,452 | 3,197 to 3,333 |
| 2,000 a second, unheard | 6,602 to 6,763 | 756 to 765 | 4,729 to 4,849 | |

Hearing by polls costs a client over three times what the deal does. The dealers took 13 to 15 cores at both rates, and about 13 at 3,000 bare trades a second. So at these rates most of their cost is probably for blocks, batches and proofs as such,
and a figure for each deal says little until the machine is full.

## What went wrong

- With distances, no member heard anything, though every trade was saved. The lab's own link was at fault: [bug 790](bugs/790-a-slow-link-lost-its-last-bytes.md).
- We guessed the size of a deal with no note, and were two bytes out. A test now tries every size.
- At first a member kept asking an office that had given it a false answer, for 75 s after the run. It now stops, and the check reports the answer.
