# Making the lab measure a real grid

An independent review of 55a26c1 found the lab's timing and safety checks sound, and its costs flattering. All 40,000 controllers of a process shared one SDK client.
With a client each, the review measured 2.3 times the CPU in clients and 40% more in a gateway. Every pool lay on one machine, so four fifths of all bytes were uncounted and
most never left it. Processes ran with a `GOGC` that no deployment had. `check` passed without any meter's record, and a third of the reads of `burst` vanished.

The figures below were taken once each, on a 32-core EPYC that other work kept overloaded. They are counts, and say nothing of waits.

## Where a controller lives

A real client must be in one process, and 40,000 need five, since a process may have 20,000 open files.

| Option | Outcome |
|---|---|
| Trades by index, as before | Each controller would have a client in every part. Kept for shared clients, where it balances exactly. |
| Controllers by index | With skew 1, part 0 of eight would send about 19% of all trades. |
| **The busiest controller to the least busy part that has room** | Equal numbers, and traffic within 10% (`TestHomesShareOutControllersAndTraffic`). One controller sends 9%, so past eleven parts its part is the busiest. |

A counterparty is usually in another part, which does not know the trade's ID. Parts could tell each other, but they run on separate machines and the lab has no agent.
A second client for the counterparty would add cold connections that no grid has. So a counterparty's read takes the nearest trade whose counterparty is in the same part.

## What a client holds

From a heap profile of 500 clients at 64 dealers, after six trades each:

| Part | KB |
|---|---|
| Tables of the dealers' keys | 245 |
| Table of the vault key | 44 |
| Buffers of HTTP/2 and TLS | about 110 |
| Checked placements and seals | 55 |
| Committees and the rest | about 70 |

The first guess was that the tables would have to shrink. They need not: a real controller can spare 290 KB, and they make each split several times cheaper.
The waste was the cache of checked placements, which kept the last 512 to 1,024 at over 20 KB each, however old. By that arithmetic the 1.3 million trades of `peak` would have left
some 15 GB in it. Receipts that share a placement arrive together, so a generation now also ends after a second. Ending it by height was rejected, because reads of old
trades would flush it, and weak pointers because the hit rate would depend on the collector.

All 40,000 then ran on one machine, in five processes of at most 5.2 GB, and warmed in 17 s. Gateways had at most 14,774 open files.
That was over HTTP/2, with each call at a random gateway. With frames and one gateway for each controller, and 16 dealers, the figures were 1.6 GB and 10,280, through the restart of one gateway in four.

## The harness's own CPU

The review put "runtime, lab harness, receipts" at 168 µs a trade. In a profile of the load at 3,000 a second and 16 dealers, the lab's own part was about 3% of 990 µs:
the pacer 9, bodies 5, contexts 5, and settlement's sums 3. The cache of receipts costs about 2 µs on a hit, so its one lock stays. Stack growth was 45 µs, nearly all in the
goroutines that the SDK and HTTP/2 start for each call. So there was little to trim. The pacer now starts together the trades that fall due within a millisecond, which counts
in their waits, keeps one timer, and looks at the scheduler once in eight. Workers are reused last in, first out, so that their stacks stay grown.
In the same run at 9c621b7 the pacer took under 1 µs, and stack growth 21. The load's total fell from 1,033 to 748 µs, but the gateways' fell even more with no cause in this change, so that is mostly the machine.

## Counting bytes

`/proc/PID/io` mixes sockets with files, and the kernel's counters for a socket go when it closes. Scraping metrics from 600 nodes each second costs CPU in the nodes, and they
miss TLS. The lab already wraps every connection of a node or gateway, so it counts there, and the process keeps the total in a file of eight bytes.
The load writes no files, so for it `/proc/self/io` is right.

## Real time

A log that only grows, with receipts that match it, implies the real-time order. The check is still worth its few lines, because it takes positions from the ledger and times from the
clients and believes no receipt. Its planted bug calls one trade in sixteen saved a second before sending it.

## Settings

The collector's cap on garbage, 96 MB in a node, was already in the program, but its ceiling came from the environment: 300 or 600 in the lab and 100 in a deployment.
The program now defaults to 400. A busy node has some 30 MB live, so the cap binds first and 600 would gain nothing. `GOMAXPROCS` is set only where processes share a machine.

## What is still not real

- Controllers share cores and a collector, and have no link of their own: no delay, loss or address each.
- Their clocks and first connections are not staggered, and they share the document of genesis.
- A cheater signs a new token for each bad trade, and picks any gateway.
