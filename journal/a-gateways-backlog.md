# What a gateway keeps through a backlog

## The problem

After 45 s without a quorum at 6,000 deals a second, one of four gateways on the small grid had 2.2 GB, where 2 GB is the target. It had 5,000 members of its own, but 18,900 open files, since in a halt members dial other gateways too.

Heap profiles through two halts on one machine show no leak. A connection keeps about 18 KB. A trade that waited for its batch kept 31 KB and a stack of 8 to 16 KB: its request, the decoded split, and its pieces and tree.
The call kept the request and the split until its block. On top of that the collector [let garbage grow](collector.md) to three quarters of what is live, however much that was. So 2.2 GB probably meant about 1.2 GB live.

## What was changed

| Change | Measure | Without | With |
|---|---|---|---|
| A call lets go of its request and of the split's digests once the split is checked, and of the rest when its batch does | Live heap for each of 500 waiting trades of 2 KB, at 64 seats | 31.3 KB | 21.1 KB |
| Spare memory holds garbage only up to a heap of 1,400 MiB. Past that, garbage is a quarter of what is live | The heap at which a gateway of 16 GB collects, with 1,200 MiB live, by arithmetic | 2,100 MiB | 1,500 MiB |

The second costs CPU. A gateway with over 800 MiB live collects more often, and up to three times as often from 1,100 MiB.

**No run has yet shown the gain.** On a quiet machine of 32 cores, one gateway served 13,000 real clients at 3,000 trades a second, through 12 s without a quorum. Old and new ran in turn, and every run saved all its trades.
The old build peaked at 1,039, 1,184 and 1,103 MB, and the new at 1,170, 1,236 and 1,289. So the new one was higher each time, which we cannot explain. Refusals varied from 4,100 to 10,700, so the backlogs differed.
That halt was too short to come near 2 GB, or to reach the second change.

## What stands in the way now

The limits on places and connections are as they were. By arithmetic, a full window of 32,768 trades takes 1 to 1.2 GB, and with 19,000 connections and the batches in flight it would still pass 2 GB.
The window closes to 16,384 or less once a trade has waited 2 s, so that takes a sudden burst. Computing a trade's pieces only when its batch is built would save 5 KB more, and cost a second encoding.
