# Waits in sockets

## The problem

[Turns and fallbacks](turns-and-fallbacks.md) left three misses: the scene `cpu` at 73% of its capacity, `TestOverload` at 77 to 81%, and too many attempts that ended as `unavailable`. **The third is cured. `cpu` has no slack, and `TestOverload` still fails** ([bug 232](bugs/232-the-start-of-an-overload-of-cpu.md)).

Every figure is from one run, on cores that were set aside on a virtual machine whose load average was 40 to 800. `TestOverload` had its small form, of 16 dealers on one core.
The cores' speed changed by a quarter from run to run, so trials were judged by a profile of the shared core as well as by receipts. One comparison on an idle machine gave nothing, because its script let the load start before the clients were warm.

## Where the CPU goes

These are percent of the one core in `cpu`, at 5,200 trades a second, before any change. *Trades* is preparing, building, checking and unsealing them, and so stands for the useful work.

| Seconds of overload | Trades | Members' calls | Hellos, mostly declined | Handshakes and tokens | Page faults | Collections | Reads |
|---|---|---|---|---|---|---|---|
| 0 to 3 | 17 | 24 | 6 | 3 | 7 | 4 | 4 |
| 7 to 10 | 26 | 26 | 2 | 2 | 3 | 2 | 7 |

No trade is refused in that time, and gateways dealt 1.02 trades for each receipt in a whole scene. So no one waste explains the first 10 s. Three things add up:

- **Heaps grow.** A gateway reaches 330 MB, and the machine's host must supply each new page. Faults took 5% of the first 10 s in one run, and 20% in another.
- **Members spend their three tokens** on fallbacks that are declined. Most of that cost is the kernel's, for accepting and closing.
- **Work is paid for a second or more before its receipts come.** The capacity gains from that, since its best 5 s can fall after the ramp has ended.

In `TestOverload` the gateways' largest cost was admitting members, at 11 to 13% of the core. Most of it was checking the tokens of trades that were then refused.
And in a flood, 100 to 200 MB of calls lay in the sockets while the wait for a turn read 0 to 4 s.

## The design

**A trade is refused for its own wait.** That is its connection's wait for the turn, plus the time behind other calls in the socket. It replaces the rule by which the longest wait closed the window.
That rule acted seconds late, and then cut the window from 32,768 places to about 250, for everyone. A caller can lengthen only its own wait. The refusal is the same for any caller, so it needs no check of a token.

| Change | Alone, or on top of those above it |
|---|---|
| A detour to a gateway that sheds the process's other members costs a token | In a model with four full gateways, 2,000 trades were sent 5,916 times before, and under 3,000 after. At first any token paid, which left none for settlement. TypeScript's members share nothing, so it needs no such rule |
| The trade's own wait | In seconds 10 to 15 of `cpu`, when refusals begin, trades had 22% of the core, against 17.5 and 22% in two runs before |
| No check of the token | A flood of 9,700 a second saved 1,950 a second, but 2,406 attempts still timed out |
| Each call lengthens its turn by 30 ms | The same flood saved 2,020 a second, and none timed out. The sockets were empty after 8 s, against 25 |

The last was the root of the timeouts. A socket holds about 50 of a connection's 512 calls, and runs dry now and then while its sender refills it. Each time, the rest waited for another turn.
The opposite mistake was there too: a call that filled its first read kept a turn from any time before.

## What failed

[A patch on 32c2ad79](prototypes/waits-in-sockets.patch) has these, and the script that profiles a step.

| Tried | What happened |
|---|---|
| The writer yields before its first write | Go runs a new goroutine first, so 1,000 receipts that were ready together took 986 writes. Yielding cut that to under 100, and saved about 3% of the core. But in a flood `unavailable` rose to 18%, probably because refusals waited behind every busy reader while members sent on |
| A trade that follows its proof needs no second turn | 74 and 65% in the first 10 s, against 68 and 86% |
| The beat jumps to its longest at a wait of 0.1 s | No gain. The costs of batches and blocks as such were already small |
| `GOGC=150`, for fewer page faults | Faults fell by 2 points, and collections rose by 4 |
| The window closes gently, from a wait of 2.5 s or of 1 s | Trades had 20.5 and 19% of the core, against 21 to 22%. Refusing early sends away the busy members, whose trades are the cheapest |

No other device was taken out. [The gateway's](collapse.md) and [the client's](client-budget.md#each-device-taken-out-alone) had each been tried alone, and that was not repeated.

## Where it stands

These are all the whole runs, in order.

| Test | Build | Of the capacity | `unavailable`, of which 1% is allowed |
|---|---|---|---|
| `TestOverload`, with four cores for the load | Before | 77%: fails | 3.1% |
| The same | With the first change | 65%: fails | 0.8% |
| `TestOverload`, with seven | And the writer that yields | 79%: fails | 18% |
| The same | The first two changes | 85% | 1.4%: fails |
| `cpu` | The first two changes | 82%: passes | |
| `TestOverload`, with seven | All | **79%: fails** | 0.13% |
| `twice-no-roster`, `dip`, `dip-no-roster`, on three or four cores | All | 107%, and all pass | |
| `cpu` | All | 84%: passes | |
| `fivefold` | All | 88%: passes | |
| `TestOverload`, with seven | All | **77%: fails** | 0.16% |
| `flood`, `slow`, `dead`, on three or four cores; `make test-overloads` | All | Pass | |

`cpu` passed twice, but no change here was shown to help its first 10 s, and short trials before them had 68 and 86%. So it may well fail again.
`TestOverload` is short in its first 20 s, when it checks tens of thousands of new tokens and each gateway takes in about 3,000 trades ahead of their receipts. Settlement was then up to 21 and 9 s behind, against 36 before.
