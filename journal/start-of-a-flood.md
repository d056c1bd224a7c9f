# The start of a flood

## The problem

Where CPU binds, twice or five times the capacity must leave 80% of it saved. The scene `cpu` kept 59 to 84%, and `TestOverload` 65 to 79% ([bug 232](bugs/232-the-start-of-an-overload-of-cpu.md)). A settlement that began with the flood gave nothing for up to 30 s.
**The stall is mostly cured, and members ask for half as many proofs. 80% is still not held.**

Every figure is from eight cores of a virtual machine whose load average was 30 to 600. The shared core's speed changed by a third between runs. A *trial* plays the cluster of `cpu` at 1,300 trades a second for 6 s, and then at 6,000.

## Where the core goes

These are percent of the one core, by `perf` with the kernel included, in one run each before any change. *Best* is seconds 20 to 24 of the ramp that measures the capacity.

| | Best | Flood, first 10 s | Flood, next 14 s |
|---|---|---|---|
| Trades dealt a second | 2,560 | 1,510 | 2,180 |
| **Useful:** dealers take batches, order and store | 35 | 27 | 31 |
| **Useful:** gateways prepare, build and send them | 18 | 15 | 17 |
| Accepting and declining fallbacks, and handshakes | 4.4 | 10.2 | 5.6 |
| Collections and page faults, in all processes | 4.4 | 8.6 | 6.8 |
| Members' calls as such: sockets, frames, stacks and scheduling | 27 | 29 | 28 |
| Proofs, beyond their calls | 2.3 | 3.0 | 1.8 |
| Reads, beyond their calls | 7.8 | 5.0 | 8.1 |

The core is never idle, and the window never closes. The shortfall of the first 10 s has four parts, and none is most of it:

- **A fifth of the useful work is displaced.** Six of those ten points are fallbacks: 3,000 members spend three tokens each within seconds, at about 130 µs a decline. Four are heaps that grow. The ramp pays both too, but before its best 5 s.
- **Each call buys less.** The same share for calls served 1,600 proofs and 2,000 refusals a second, against 1,200 and 700 at best.
- **Receipts come in waves,** since proofs and trades pass one queue in turn. The ramp had 3,870 a second for 2 s, and 1,889 for the next two. Its best 4 s saved a fifth more than they dealt, so the capacity that the scene measures is more than the core can keep up.
- **The rest is unexplained.** The useful share fell by a fifth and the trades by two fifths. These two runs were not scaled for the core's speed.

## Proofs

A member spaced its proofs by half of the time that the last one took. When a flood begins that time is still short, so a busy member asked every 50 ms until the first slow proof came back: 61 proofs in 3 s.
**It now asks for none while one is 0.5 to 5 s old.** A batch still closes before its challenge is drawn, so each proof is newer than every call that shares it. TypeScript's members share no proofs, and are unchanged.

These three builds took turns. Each cell has the first 10 s of three trials. Arithmetic is the core's share in curves, hashes and erasure codes, which does not depend on its speed.

| | Receipts a second | Arithmetic, % | Proofs asked for | Trades refused |
|---|---|---|---|---|
| Before | 2,050, 1,858, 1,659 | 15.6, 16.0, 13.5 | 1,643, 1,789, 1,569 | 2,134, 1,327, 1,540 |
| **No proof while one is overdue** | 2,225, 1,981, 1,739 | 16.5, 18.6, 18.3 | 775, 808, 784 | 648, 484, 590 |
| That, and gateways refuse up to three proofs in four from a wait of 1 s, and a member that is told to wait keeps its batch open | 2,072, 1,986, 2,006 | 17.1, 18.8, 20.5 | 847, 993, 917 | 336, 48, 54 |

The last row may be better by a twentieth, and was not kept. It adds a limiter, and a flood of trades by address would have it refuse most honest proofs. It was not tried against a mob or a burst.

The kept rule has a price. Once proofs take over 0.5 s, a busy member's call may wait for a whole proof before its own, where it waited for half of one.
At first only the call that opened a batch could cut that wait short. A review showed that a call with 3 s then failed behind one with a minute, so any call now ends the wait at a quarter of its time.

## What lost

[A patch](prototypes/start-of-a-flood.patch), tried on e04b9395, has a switch for each, and the script of a trial. The figures are receipts a second in the first 10 s, unscaled.

| Tried | With it | Without, in the same rounds |
|---|---|---|
| [Refusing proofs](proofs-first.md#where-cpu-binds) with a retry schedule, from 0.5 s, and batches kept open | 1,860, 1,513 | 1,490, 1,461 |
| The same from 1 s | 1,931, 1,608 | The same |
| That, with growing gaps between proofs, and a writer that yields before answers | 2,073, 1,835 | The same |
| At most two proofs under way | 1,986, 2,277 | 2,100, 2,088 |
| At most one, which would slow a calm ledger's busy members | 2,223, 2,519 | The same |
| At most two, and refusing with a schedule, or with none | 1,900, 1,874; 2,127, 2,615 | The same |
| Six at once: refusing, growing gaps, that writer, a quarter of the reads, one declined hedge in 10 s, and an earlier signal | 2,127 | 1,508 |

I first guessed that refused trades were the cost. A refusal is only a few tens of microseconds, and ending nearly all of them gained about a tenth.
Four trials at once on a separate 32-core machine showed nothing: the unchanged build gave 333 to 1,315, while its host withheld up to a third of the CPU.

**What is left to try** is the fallbacks. A member cannot believe its own gateway's word that all are full, so each must be declined at least once, and half of that cost is the kernel's. A question that needs no connection would be cheaper.
Serving busy members first would pass the test, since their trades share calls. It would starve the quiet ones, whom rations protect.

## Settlement

In simulated time, with every call answered after 2 s, a new stream showed the stall and [its two causes](bugs/259-a-settlement-that-starts-in-a-flood-stalls.md).

| Seconds to the first trade of three batches | Before | After |
|---|---|---|
| Batches of 128, 512 and 1,024 trades | 12, 38, 65 | 10, 22, 24 |
| The same, with a wait that rises from 0.5 to 3 s | 6, 35, 64 | 4, 23, 31 |
| The same, with 1 s for the first page and then 3 s | 16, 61, 97 | 13, 49, 64 |

That is still a dozen round trips, so the gateway also spares a grantee's connection the wait for turns. In one pair of trials with settlement, it was 11,900 trades behind after 25 s before, and 800 after. At 10 s it was further behind, with 9,900 against 6,200.

At first every call but a trade was spared. `TestOverload` shares its connections among all members, and then had 1.4% of its failed attempts end as `unavailable`, where 1% is allowed. That run was also offered the most, so the cause is not certain. A connection that trades is now spared nothing.

## Where it stands

`TestOverload` had 16 dealers on one core. Each build ran once, and each fails.

| | Offered a second | Saved | Of its best | First 10 s | Settlement at most behind | `unavailable` |
|---|---|---|---|---|---|---|
| Before | 9,575 | 1,844 | 71% | 1,318 | 33 s | 0.13% |
| With every call but a trade spared | 10,760 | 1,841 | 77% | 1,837 | 12.6 s | 1.4% |
| **Kept** | 7,854 | 2,192 | **78%** | 1,895 | 8.5 s | 0.17% |

The whole of `cpu` then ran twice for each build, side by side and with the cores swapped, beside a third cluster. The load average was about 30. **These are the lowest shares since turns came in, in both builds.**

| | Capacity | Worst 10 s | Of the capacity |
|---|---|---|---|
| Before | 3,795, 4,204 | 1,602, 1,738 | 42, 41% |
| Kept | 4,020, 4,609 | 1,988, 1,936 | **49, 42%** |

The ramp found a capacity about half as large again as on the crowded machine, so the flood was 7,600 to 9,200 a second. Its first 10 s saved no more than in the trials at 6,000, and receipts came near the capacity only after 25 s.
My guess is that the host's cores slow down when three loads flood at once, and that a larger flood displaces more. These runs were not profiled, so **the accounting above explains a shortfall of a quarter or so, and not this one.**

In one later run of nine scenes, at daceb980 with nothing else on the machine, `cpu` passed with 81% of 2,862 a second. That is about 2,300 a second, so most of the difference is in the capacity that the ramp finds.
