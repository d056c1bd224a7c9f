# Turns and fallbacks

## The problem

[The last entry](cost-of-refusing.md) left the scene `cpu` at 30% of its capacity, and two gateways that falsely said `overloaded` could hold a call for 14 s.
It blamed handshakes, proofs and refusals. Those were the costs. There were two causes:

1. **Every member asked a second gateway for help that it could not give.** A member cannot tell a slow gateway from a slow ledger without trying another, and the try cost a handshake and a second copy of the trade.
   On the grid, at a median of 1.3 s, 12% of trades were dealt twice, and a gateway had 11,300 connections for 6,700 members.
2. **A batch waited behind new calls at every step.** Go runs goroutines in the order in which they became ready. The dealers used 5% of the core each, well under their share, and yet a quorum's acks took 0.5 to 1.6 s.
   The window took that for a queue at the dealers and closed, so the gateway refused trades that it could have served.

## The design

**Fallbacks.** The second gateway knows whether it is any quicker, and has no reason to trust the first. So a member marks a connection that it dials for a hedge or a detour, in the TLS hello.
A gateway whose own trades are late lets the hello wait, and the member hangs up when its own gateway answers. A gateway that is overloaded declines at once. That takes about 0.1 ms, against 0.6 for a handshake and a token.
There is no rate for strangers to use up, and first connections never wait. A member that is held for longer than an honest gateway would hold it dials with no mark.

With wasted detours that cheap, they need not wait 14 s for each token. Two liars now hold a call for 0.5 s, and three for 2 s ([the traces](../internal/net/failover/testdata/traces.txt)).

**Turns.** A connection that has a new call queues outside the scheduler, and then lets all that is ready run first. Acks took 0.15 to 0.3 s in the same overload, and no trade was refused.
The backlog is then in the sockets, where a member's calls gather and share system calls. The wait for a turn is the gateway's measure of its own CPU.

Two devices went: the pause before new connections, and the rule by which a call had to face 14 s of waiting. The code did not get shorter.

## What each change gained

The machine's speed changed by up to half between runs, with a load average of 25 to 410 on other cores. So most trials played only the first 10 s of the overload, at 4,800 a second, and timed a fixed loop on the same core meanwhile.
The figure is receipts times that loop's time, as a share of the same product at capacity. Each row adds to the one above unless it says otherwise. Differences under ten points mean little.

| Build | First 10 s, of the capacity | Also |
|---|---|---|
| Before: the whole scene | 52%, in a run whose capacity was only 1,603 | 4,640 of 12,061 reads failed |
| Fallbacks, and a bitmap for the search for a call to preempt | 65, 51% | Connections at a gateway stayed near 850, and had been at its limit of 1,500 |
| The beat jumps and reads yield as soon as trades queue; proofs at most every 0.4 s | 81% | Not kept in this form |
| The same without the proofs' pause, and the window closes its last half slowly | 73, 85, 72% | The 85 had detours four times as late |
| Turns, with their wait as no signal | 55, 68% | No refusals, but the gateway looked prompt and took every fallback: 13% of the CPU |
| Their wait declines fallbacks and makes reads yield | 92, 81% | With the jump of the beat |
| That, without the jump | 67, 82% | Batches and proofs now had priority, so they ran at full rate for few trades |
| Their wait doubles the beat and spaces proofs; a hedge waits after a decline | 96, 94% | Kept |

## What failed

[A patch on d155c83](prototypes/overload-trials.patch) has the first trials' settings, and the scripts that played them.

| Tried | What happened |
|---|---|
| A slack of 1.2 or 1.8 s for the window | Medians of 59% and 58% against 73%, in five or six runs each on a 32-core machine that played four at once. The load there was 3.6 times the capacity |
| With that slack: a member whose trades are slow proves the tip once in 1.5 s | 53%, probably because the busy members' bundles were refused whole |
| With that slack: milder rations, more members called back, a longer wait after a refusal, or later detours | 65, 65, 71 and 74% |
| A member that holds no place may overfill the window fourfold | No gain, in one run |
| Proofs at most once a second | 62%. Members hedged on the proof, at gateways that looked prompt |
| The window closes for a wait of over 2 s for turns | 56%, in a run that lost 18% to page faults. It refused everyone just as the overload began. It now does so from 3 s |
| A turn of 30 ms, whatever the connection still held | **It collapsed `TestOverload`, to 19%.** A few connections with hundreds of calls each hid their backlog in their sockets, so nothing was refused, and calls were served after their 15 s. The scenes' many small connections had not shown it. A turn now lasts until the socket is read dry |
| The window never closes below what the dealers carry, whatever that wait | At five times the capacity turns took 7 s, and members dialled with no mark |

I first guessed that the window was simply too small, and spent nine settings on it. The time of the acks beside the dealers' idle CPU had shown the cause all along.
A step to just the capacity, with no overload at all, saved only 55% in its first 10 s before turns, which showed that refusals were not the root.

## Where it stands

**The collapse is gone, but 80% is not held with slack.** These are all the whole runs, in order, on a machine whose other cores had a load average of 40 to 430. *Early* is the build whose turns lasted only 30 ms.

| Test | Build | Worst 10 s, of the capacity | Also |
|---|---|---|---|
| `cpu` | Early | 87%: passes | Every trade was saved, and no read failed |
| `cpu` | Last | **75%: fails** | The later windows had 71 to 102% for each 5 s. Members still dialled about 500 times a second |
| `fivefold` | Early | **77%: fails** | Look-ups of recent trades flooded the link whenever rations lapsed |
| `fivefold` | Last, in which they yield as reads do | 84%: passes | 105 to 119% after the first 10 s. 10,991 of 26,040 reads failed |
| `twice-no-roster` | Early | 113%: passes | |
| `dip`, `dip-no-roster` | Early, on four cores | Pass | 3,872 and 3,510 new connections |
| `dead`, `slow` | Early, on four cores | Pass | Worst p99s of 1.2 s |
| `twice` | Last, on five cores | 89%: passes | No read failed |
| `flood`, `silent`, `calm-no-roster` | Last, on five cores | Pass | |
| `make test-overloads` | Last | Passes | |
| `twice-no-roster`, `dip`, `dip-no-roster` | Last, and a turn ends after 512 calls; on five cores and three | 110%, and all pass | No other test here has run with that bound |

`TestOverload` **still fails**, in its small form of 16 dealers on one core. It saved 81% and 77% of its best, against 73% before.
It now also misses a limit that it had met: 1.1% and 2.4% as many attempts ended as `unavailable` as were told when to return, where 1% is allowed.
I guessed that those were trades sent twice, whose receipts queued with look-ups, and mended that between the two runs. It did not help. Calls that reach their 15 s are the next suspect.

None of these fails every time on every machine, so no test is marked as expected to fail.

**A burst.** 3,000 members each submit at the same instant, three times, to the cluster of `cpu`. That is about a second of its capacity, as 40,000 are on the grid. One run of each:

| | p99 of each burst | Refused or failed attempts | Dealt, for 9,000 |
|---|---|---|---|
| d155c83d | 2.9, 2.0, 2.2 s | 1,683 | 10,780 |
| With fallbacks and turns | 1.6, 1.3, 1.5 s | 20 | 9,053 |

On the grid, with the early build, `burst` had a worst p99 of 2.7 s, against 5.1 before and a limit of 3. That is one run, and other work had landed too.

**Real clients on one machine.** These are 40,000 clients that trade by name, and 64 dealers, on 32 idle EPYC cores without IFMA. The workload is `peak`, with 5 or 15 s after its ramp. The builds took turns. The new one also has other work on speed.

| Offered a second | Build | Median, ms | Worst p99 of 10 s, ms | Worst p99 of one second, ms |
|---|---|---|---|---|
| 800 | d155c83d | 294, 237, 241 | 712, 521, 427 | 794, 550, 519 |
| 800 | 83522270 | 234, 236, 219 | 416, 413, 425 | 461, 450, 506 |
| 2,000 | d155c83d | 540, 422, 485 | 931, 814, 1,163 | 978, 882, 1,280 |
| 2,000 | 83522270 | 349, 318, 395 | 651, 567, 794 | 666, 630, 877 |

**The p99 of 6 s at 800 a second did not come back, in the old build either.** It was seen once, on a machine whose host took 3 to 7% of the CPU. The old build's spell at seconds 6 to 8 is smaller in the new one, but I did not trace it.

## What it costs

- Where CPU binds, a quiet member now waits its turn with the busy ones: 1 to 3 s for the proof, and as long again for the trade.
- While the other gateways are overloaded too, a member whose gateway hangs gets to another after 8 s, and one whose gateway falsely says `overloaded` after 25 s. Their next calls go straight there.
- A browser cannot mark a connection, so its hedges cost what they did.
- In `fivefold` 42% of the reads fail, and so do 59% of the trades. Both are still waiting when the load ends. Reads get an eighth of the trades' rate, against a tenth in calm, and any more would come out of the trades.

**A quiet gateway can refuse a small burst.** `TestTradesTakeDistinctPositionsAndNameNoMember` twice had one of its 300 trades refused on a crowded machine, and 18 runs on one starved core did not repeat that. It now runs in simulated time, in bursts of 50.
By reading, a quiet gateway's rate is near zero, so half a second of partial answers closes its window below what is in use. The SDKs retry, and it was left.

**The whole of `make test-collapse` at 3cab470,** once: eleven scenes passed, with 88% in `fivefold`, 93% in `twice` and 116% in `twice-no-roster`. `cpu` failed with 73%, in its first 10 s, and then rose to the capacity. Other tests ran beside it for part of the time.
