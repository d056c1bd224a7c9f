# An index of many years, and keys that stray from the present

## The problem

Every dealer asks of every trade whether all history has its ID. [An ID begins with its key's time](order-keys.md), so a new dated key is checked in memory.
A *stray* is a key with no time or an old one, and is looked for on disk. The aim was that dated keys keep their rate however large the index is, that strays slow nobody else, and that an hour's backlog drains at the peak's rate.

`BenchmarkAgedIndex` checks and saves IDs in blocks of 2,000, which is 100 ms of the peak. It ran on 300 million IDs in 7 GB, and emptied the system's cache of those tables after every ten blocks. A billion did not fit this machine's disk.
Each figure is one run of 6 million IDs on six shared cores and a virtual disk, or of 400,000 in the last row. Times move by half from run to run, and the counts do not.

| The trades | A block waits for its check, median and p99 in ms: before | After | Reads for each trade | Bytes that every node rewrites for each: before | After |
|---|---|---|---|---|---|
| All dated | 0.15, 0.5 | 0.08, 2.6 | 0.005, all by merges | 21 | 21 |
| 1% have no time | 0.16, 0.6 | 0.09, 2.4 | 0.005 | **85** | 21 |
| 1% are of any earlier time | **3.7, 25** | 0.20, 3.0 | 0.027 | 69 | 57 |
| 10% are | **12, 77**, in a run of 200,000 | 0.31, 2.6 | 0.15 | | 71 |
| One in 10,000 is up to an hour early | Not run | 0.12, 1.9 | 0.022 | | 88 |
| An hour's backlog, after everybody was cut off | **11, 52** | 0.52, 5.8 | 0.20 | 93 | 92 |
| An hour's backlog, while others traded on | **60, 114** | 0.67, 1.2 | 1.0 | | |

So dated keys never read the old tables, and their cost does not depend on the index's size. That needed no change. But a block paid for its strays twice in a row, at the proposer and then at the voters, and every other trade in it waited too.

## What was changed

| Change | Why | Its own gain |
|---|---|---|
| A dealer looks strays up when their batch arrives, and keeps the answers until the index gains a table | The batch comes two round trips before its block | The third column. The search itself is no shorter: 4 ms for each block at 1%, 20 ms in the first backlog and 61 ms in the second |
| A birth is surveyed only after 32 misses, and outside the lock | Each stray used to cost a search of its whole birth as well, one after another, while the lock kept all others waiting | At 1% old, 0.039 reads a trade became 0.026. In the first backlog 0.52 became 0.20 |
| A survey keeps up to 256 IDs | One controller with a fast clock sent every ID of that birth to the disk, once its time came. Found by reading | `TestAFewEarlyIDsSendNoOthersOfTheirBirthToTheDisk` |
| Undated IDs go in tables of their own | One in each table made all tables overlap, on all 600 nodes | 3.0 µs of CPU for each trade became 1.3 to 1.5 |
| Gateways share a budget of 4,000 strays a second, in which members take turns | Looking ahead hides the wait only while the disk keeps up. [A slower disk](undated-ids.md) checked 6,000 a second | `TestStraysShareABudgetAndNoOtherTradeWaitsForIt` |

The budget leaves out keys of the last three hours, whose tables were just written, so a backlog is not paced. With none of those cached, this disk still checked 33,000 a second.
It applies only from 2²⁷ trades, since a smaller index fits in memory. The lab's aged IDs have no positions, so they do not switch it on.

## What lost, or was not built

| Option | Verdict |
|---|---|
| Tables of their own for old and early IDs too, by fences around the middle births ([the patch](prototypes/strays-apart.patch)) | **Worse, and dangerous.** At 1% old it rewrote 160 bytes a trade against 82, and with early IDs 84 against 59. Pebble joined a table of strays to a run that was being merged, and then rewrote 1.1 GB of history in one step. Undated IDs are safe from that, because no table may now span their boundary |
| A separate range of keys for strays | Not built. An earlier build would not look there, and would save those trades twice |
| A batch of their own for strays, which dealers acknowledge only after the search | Not built. It would need no constant, but a batch costs 64 dealers as much as a hundred trades do |
| A limit on strays in flight, by the time of their receipts | Not built. It would close only once everybody's blocks were slow |

## What is left

- **Old or early IDs still make tables overlap.** Every node then spends 2 µs more on each trade, in the background. A few wrong clocks are enough for that.
- A member that saves over 256 IDs for each coming birth sends the honest ones of those births to the index. They are in its newest tables, and are looked up ahead.
- A lying gateway ignores the budget. Its batches get one of a dealer's four places for looking ahead, and their blocks wait for the rest.
- A whole cluster was timed [on only 200 million IDs](figures-of-0.4.0.md#the-highest-rate-and-an-aged-index).
