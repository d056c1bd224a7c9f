# A handover at the crest

## The problem

`crest` at 3% of its rate had a worst p99 of 1.4 to 2.2 s on one machine, against a limit of 1 s, and its worst seconds were [those of the handover](whole-deals-with-a-push.md#across-four-sites).
There were four suspects: the pause between the committees, trades in flight that are split again, new links, and members' proofs of the new committee. One machine cannot tell waiting from a want of CPU, so each was measured by itself.

## What the protocol waits for

These are whole nodes, four gateways and 200 clients in simulated time, where work takes no time. There are four sites 30 ms apart, and members are 50 ms from their own. `-crest-trace` prints such a trace, and `-crest-seats` sets the size.
The table is of 64 seats and 128 nodes, before any change. Times are from the moment at which the first node was seen to have the closing block, to within 20 ms.

| A trade that began | Waits at most, ms | Why |
|---|---|---|
| In Drawing, Keying, Dealing or the notice | 341 | It waits for nothing but the usual path. |
| In the last 200 ms before the closing | 455 | It loses what it has spent, hears of that 10 to 60 ms after the closing, and has its receipt at 264 ms. |
| After the closing, by a member with no hint | 437 | A refusal takes 50 ms, and fetching the committee another 50. |
| After the closing, by a member that knows | Under 340 | |

**So the protocol has no pause to speak of, and its own worst p99 is under the aim of 500 ms.** The first receipts of the new committee come one ordinary save after the closing. Seven seats gave the same picture.

The wrong guess was that trades in flight are the main loss, and that epochs would have to overlap. They are 2% of a window of 10 s. Members' first trades are nearly as slow, and far more: by arithmetic 41% of the first second's deals in `crest`, and 24% of the first ten seconds'.

## What it computes

This is the same simulation of 128 nodes at 100 trades a second, by the process's CPU time. The host was crowded, so only the proportions count.

| Phase | Simulated seconds | Core-seconds | Beyond the calm | The largest parts of that |
|---|---|---|---|---|
| Calm | 2 | 34 | | |
| Drawing, Keying and Dealing | 1.3 | 44 | 22 | Checking notes 7.2, signing new keys for old links 3.5 |
| The notice | 1 | 43 | 26 | Handshakes 12.8 |
| The second after the closing | 1 | 25 | 8 | Signing new keys for old links 3.3 |
| The four after that | 4 | 81 | 13 | Not traced |

A handover so costs each node about half a core-second, which a node with cores of its own does not notice. One machine pays it 128 times, and a third of it within the two seconds that no notice spreads.
Its 4,000 members add 5.5 ms each, or 22 core-seconds. A machine with five idle cores needs many seconds for all that, and this is why `crest` misses there.

## What was changed

| Change | Gain by itself |
|---|---|
| A refusal carries the next committee, for one call of a member at a time | One call and one round trip less. At seven seats, 104 of 134 refused trades fetched the committee before, and under a fifth do now. The gain in the worst p99 is within its spread: one run before had 379 ms, and twenty after had 324 to 394. Beside a dead third it was 420, and 329 to 569. |
| A member does not check the founders' seal again, and keeps the tables with which it checks its splits | `BenchmarkANewCommittee` went from 5.5, 5.7 and 5.9 ms to 4.7, 3.4 and 4.5, in turn. The two were not timed apart. |

A refusal that carries the committee has no more bytes than the fetch that it replaces. A second trade of the same member that is in flight beside it still fetches a copy.

| Not built | Why |
|---|---|
| The office sends every watcher the committee at the closing | That is 4.8 GB at once for 200,000, most of whom will not trade for many seconds. It would save the last 50 ms of a first trade, which trades in flight already exceed. |
| The office sends only the epoch's number | The member would fetch in place of being refused, which takes as long. It would save one split, or about 1 ms of a member's CPU. |
| Epochs that overlap | By the trace it could take the worst p99 from about 340 ms to the calm's 280. It needs a sealed header that names the coming committee, and dealers that hold two epochs' keys. |
| Skipping the outgoing committee's certificate, when that one is pinned | A member passes the proof on in receipts and in its checkpoint, so a gateway could spoil those. |
| One signature for all of a node's links, over a Merkle tree of them | It would save about 7 of the 69 core-seconds, and changes the links' handshake, which must roll. |

## Real processes, with 16 dealers

These ran `crest` at 600 deals a second with 4,000 real clients, cut to 38 s, on 32 nodes with their files in memory. Other work shared the twenty cores, so they are weak evidence. Each saved every deal.

| Run | Median before the handover, ms | In the worst second after it | Worst p99 | The load was late there by |
|---|---|---|---|---|
| As it is | 330 | 824 | 1,059 | 117 |
| The same, with the beat logged | 400 | 454, until other work came back | 1,976, from that work, before the handover | Under 50 |
| With a beat of at most 200 ms | 360 | 684 | 1,000 | 400 |

In the first, the median stayed over 600 ms for seven seconds after the closing and came down in steps, with the load nearly on time. That looks like the beat, and the second run showed how it moves: on a busy machine a burst doubled it twice within 2 s, and each halving then took 16 blocks, or nearly 6 s.
**So a burst of a second or two can cost ten seconds of slow trades.** Halving after a time, and not after 16 blocks, is the next thing to try. It was not built, since it must be played against the overloads of CPU, and this host could not tell.

## Beside a dead third

An earlier grid saved 5,000 to 11,000 of 19,000 a second through a handover beside 21 dead dealers. The guess was that the new epoch's gateways forget who is dead, or that winners' fetches multiply the bytes.
At 16 seats in simulated time, with five dealers dead and then with their whole pools, neither showed. The slowest trade after the closing took 676 and 417 ms, and the bytes of all calls stayed near those before it.
So that loss is probably CPU, as [the grid's other runs with a dead third](grid.md#the-fourteenth-cluster) were. The simulation has a four-hundredth of the grid's rate, so it cannot show a limit on what is in flight. **This is not cured, and not explained on the grid itself.**

## What stands in the way

- On one machine it is the calm cost of 64 dealers, which leaves no room for a burst. [Bug 254](bugs/254-a-block-full-of-offers.md) is the same burst on a still smaller share of a core. No single part is over a third of it.
- A real run of 64 dealers on a host that others were loading saved only 270 of 600 a second before its handover, so it measured the host.
- At full size, each member still takes 24 KB and about 4 ms for each committee. In the first second of `crest` that is about 200 MB from all gateways, by arithmetic. Less would take a committee whose hash lets a member leave out the dealers' names and addresses.
