# Spells of slow trades

The first ten-minute `soak` at 20,000 a second had a p99 over 1 s in 69 of its 611 seconds, at worst 5.9 s, while the median did not move. Like spells had failed two runs each of `slow_dealer` and `siege`.
The machines are those of [docs/performance.md](../docs/performance.md), which lists every run.

## Who stood still

We suspected a gateway. The SDK gave one that answers other calls 5 s before it tried another, and the worst window was 5.5 s. That was the wrong guess. We made each suspect stand still, and compared the shapes:

| | The first soak, seconds 254 to 264 | One of eight load processes stopped for 5 s | A gateway stopped for 5 s, old SDK | A gateway 1 s slow for 12 s, old SDK |
|---|---|---|---|---|
| Worst second's p99 | 5,905 ms | 5,333 ms | 1,482 ms | 5,548 ms |
| Seconds over 1 s | 11 | 9 | 2 | 2 |
| Then the p99 falls | by 0.5 s each second | by 0.6 s each second | at once | at once |
| `late_p99_ms` of the whole run | 725 | 1,981 | 1 | 1 |
| Report | `soak` | `peak-load-paused` | `stalled-gateway-before` | the same |

A slope is a backlog draining: a load machine can send at a little over twice its share, and each wait counts from when the trade was due. A stalled gateway leaves no backlog, since the others
take its trades at once, and it does not make the load late. In the soak, 1% of 12 million trades began 725 ms late or more, which is about as many as one load machine sends in 50 s. The four other failed
runs were late too, by 0.5 to 4.5 s at p99, against 2 to 49 ms in eight steady runs that passed on those VMs. So the spells were very likely one load machine's, and no change to the ledger could have removed them.

What stopped that machine we do not know. For the later runs every VM had a thread that slept for 5 ms at a time and noted how late it woke, beside the kernel's counters and the load's GC trace.
No VM stood still for more than 39 ms, no load or gateway VM lost more than 10% of a run to its host, and no spell came. The load's memory, which we had also suspected, is not the cause: the 5.7 GB is
the settlement office's record of 12 million lines, on a machine that sends no trades, and was as large in the soak without spells. One dealer's VM lost 40% to its host through `slow_dealer`, which passed.

A report now gives each second's lateness and settlement lag, so the next spell will say whose it is.

## A gateway that stalls did cost seconds

The last two columns above fail the target, if for another reason than we thought. A call moved on after 1 s if its gateway was wholly silent, and after 5 s if not. New calls went on arriving meanwhile.

`go test ./client -run 'OneSlowGateway|HedgesAdd' -v` makes 20,000 calls at six gateways in simulated time. They take 300 ms, and for 5 s one gateway is worse. Each cell is calls over 1 s, and then second attempts.
The first three rows are 179cf67 with a rule switched off.

| Rule | It stands still | It takes 3 s | It takes 1.2 s |
|---|---|---|---|
| As before | 265, 265 | 264, 264 | 836, 0 |
| Of two gateways drawn, the one with fewer calls in flight leads | 71, 71 | 72, 72 | 263, 0 |
| Hedge at twice the median | 0, 163 | 0, 139 | 0, 152 |
| **Both** | 0, 70 | 0, 72 | 0, 72 |

Choosing the less busy needs no timer: calls pile up at a stalled gateway, and new ones turn away. One that answers quickly, if only to refuse, draws at most twice its share. The hedge rescues the calls that are already there.

A hedge is a second trade for every dealer to unseal, so it could feed the overload that set it off. With a third of all attempts slow at every gateway, hedging at twice the median made 9,946 hedges for 20,000 calls.
So each success earns a twentieth of a hedge, and no call is hedged early to a gateway that is lagging too. When the budget is spent the old rules apply. The median moves by a 256th a call, since one
batch's receipts come together and would swing a mean. A gateway that loses one race is shunned only if it has been prompt with nothing else meanwhile.

`workloads/stalled_gateway.json` has both faults. One run each:

| | Worst window's p99 | Read p99 | Settlement lag |
|---|---|---|---|
| 64 VMs at 20,000 a second, before (4e4e264) | 1,352 ms | 1,069 ms | 2,970 ms |
| The same VMs, after (7305b4b) | 406 ms; the slowest trade took 956 | 79 ms | 1,145 ms |
| A busy 32-core Xeon, `--dealers 7 --gateways 6 --scale 0.1`, before | 1,820 ms | 2,047 ms | 6,215 ms |
| The same, after (179cf67) | 607 ms | 152 ms | 946 ms |

The budget and the counts belong to a `client.Ledger`. A controller that has one to itself and trades rarely learns the pace slowly and has no calls in flight to compare, so it mostly keeps the old 1 s.
The TypeScript client has neither rule.

## `siege`: 13.6 s of lag, and a dealer of 1,095 MB

Neither came back in two runs, where the lag was 1.1 s and the largest dealer 285 and 260 MB. So what follows is inference.

- **The lag.** Settlement yields in order, so it waits behind its slowest entry. The earlier VMs had a gateway that lost calls ([many-machines.md](many-machines.md)), and the table above shows what one such does to the lag.
  We had expected to find the stream's window full of cheaters' entries. A log of every call showed at most 48 of its 256 places taken, and no entry slower than 1.1 s.
- **The memory.** The largest process in `siege-128-4`, by our own samples, was the liar `twins`: it went from 194 to 382 MB in the second in which it copied its disk. It read each segment whole, up to 256 MB, and the meter
  counts it as a dealer. In the run with 1,095 MB its twin told 6 lies where others told about 175, which fits a twin that failed and copied again. It now streams the copy (158ca20), and peaked at 259 MB.

## What these runs do not show

They were on quieter and faster hosts: the dealers took 2,261 µs a trade in the second soak, and 2,955 in the first. Only the two runs of `stalled_gateway` compare the code on the same machines.
`siege` with 600 nodes, and the search for the ceiling, were not repeated.
