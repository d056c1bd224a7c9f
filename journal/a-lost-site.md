# A lost site

## The problem

`site_outage` cuts off one site of four for 35 s. At 3% of its rate on one machine, its worst p99 of 10 s was [4.3 to 4.7 s](whole-deals-with-a-push.md#with-a-site-lost), against a limit of 2 s. Nobody had traced why.

## Where the time went

The simulator charges nothing for work, so it shows the protocol's own waits. With 16 seats, 8 gateways and 400 members that each trade once in 10 s, a trade took 250 ms before the cut. During it the median was 340 ms, and **the worst p99 was 2.8 s**.
So most of the miss was no want of CPU. The slow trades were those of the lost gateways' members.

| A trade whose member | Waited for | It took |
|---|---|---|
| Meets its dead gateway for the first time | Twice the usual time of a trade, and then a dial, a handshake and a whole save | 1.0 to 1.1 s |
| Has met it before | A probe of the dead gateway, which nearly every trade of a quiet member was. The stand-in's connection had often been closed, after 10 idle seconds | 0.6 to 0.7 s |
| Hedges to the site's other gateway, as one in seven does | Three times as long again, because a token had been spent | 2.3 to 3.6 s |

The third row came back for as long as the outage lasted, since each trade drew its second gateway afresh.
On a loaded machine two more waits add to these. A gateway whose own trades take over 0.4 s holds a fallback's handshake for twice the excess. And a member that has spent tokens on a slow ledger waits up to 4 s before it hedges at all.

All those rules are right for a gateway that is slow, since the whole ledger may be. The fault was that a member could not tell slow from dead.

## The options

| Option | Verdict |
|---|---|
| Hedge sooner for everybody | It sends more copies in an overload, which is how [the collapse](collapse.md) began. |
| Idle members ping every second | 200,000 pings a second in calm, and 50,000 handshakes within a second of a cut. By arithmetic. |
| Ask the kernel whether its bytes were acknowledged | It misses a paused process, and a proxy hides it. |
| Gateways tell members who is dead | A member's only connection is to the dead one. |
| **A ping ahead of each lone call** | A gateway answers it before the call waits for its turn. It costs 11 bytes each way, and one more write at the gateway. Built. |

## The rule

A gateway is silent if it leaves a ping or a dial unanswered for one and a half round trips and 125 ms. The call then escapes to a further gateway.

- Escapes have a budget of their own, of three tokens, which come back if the first gateway stays silent until another has served the call. Hedges that a slow ledger wasted so hold nobody at a dead gateway.
- The wait does not grow from one silent gateway to the next. An unanswered dial has cost nobody anything.
- The dial is still a fallback, but of a second kind. Late trades do not delay its handshake, because they silence no gateway. A gateway that is short of CPU, or is refusing trades, treats it as any fallback.
- The member then keeps to the gateway that served it, with no further handshake. Every 30 to 45 s one trade is a trial of the one that it left. Without that, gateways that had been down would stay empty. Liars [made use of that](bugs/1261-one-silence-bound-a-member-to-a-gateway.md), so trials now grow rarer.

## What real processes added

The first form met the limit in the simulator, and still had 2.5 s with real processes. A log of each slow call's attempts showed why. The simulator's members traded evenly and its cut stopped dials, and neither is true in the lab.

| The slow calls | Their wait | The cure |
|---|---|---|
| The lab's cut lets the kernel take a connection, as a paused process or a proxy does. The site's second gateway so passed for alive | 2.2 to 2.9 s | The TLS hello must be answered too, unless it is of the kind that gateways hold |
| Busy members always had a call open, so they never pinged | Up to 6.6 s | A call goes behind a ping whenever the gateway has not been heard for 0.1 s |
| The gateway died after its pong, during the call | 1.5 to 4.2 s | One more ping after 0.5 s |
| A member had more calls stuck than it has tokens | By reading | A call follows for free to a gateway that has served another during the silence |

**The return was slow for another reason.** The lost office's members noticed nothing until their routine pings, and then all verified their backlogs at once. In the lab they share one process with every sender, so the load ran 1.3 to 2 s late.
That part is the lab's, but its cause is real: the busiest members went unheard for longest in trades. A watch now pings once it has heard nothing for as long as its last five trades took, and gives that ping 5 s.
Quiet members are as before, since 50,000 of them must not all dial at once. A watch leaves early only once in five minutes, because offices that are all short of CPU would otherwise pass their busy members round.

## A site that only members reach

If a site is cut off from the others but not from members, its gateways answer pings, and their members leave by ordinary hedges. That had a worst p99 of 2.6 s in simulated time, all of it from hedges to the site's other gateway.
So a hedge or an escape now goes to another site first, by the sites that genesis names. That gives 1.0 s. It also takes the silent site from 0.9 s to 0.7.
Having such a gateway refuse trades at once was not built. It learns of the cut only after 4 s, and in a blackout of the dealers it would refuse the trades that it now holds until they return.

## Each change's gain

In simulated time, the worst p99 of 10 s went from 2.8 s, at 16 seats, to 1.03 s at 64 seats. `TestALostSiteIsHardlyNoticed` has 4 seats, and had 0.79 to 0.96 s in 30 runs. Those are with the first form.
At 64 seats the median is 250 ms before the cut and 330 ms during it, since spares and dead seats' turns each add a delay. In the first 3 s it is 430 to 670 ms, while links to the dead are still taken to be up. The return cost nothing there, but work takes no time in the simulator.

The real runs had 16 dealers, 32 nodes, 8 gateways and 4,000 real clients, at 600 deals a second. They had 20 cores of a machine whose load average was 100 to 200, and files in memory. Each is **one run**, so small differences mean nothing.
The first three cut the site off for 20 s. The last two are the whole workload. Figures are p99s of single seconds, but for the last column.

| Build | The worst second of the cut's first five | The later seconds | The return | The load was then late by | The worst 10 s |
|---|---|---|---|---|---|
| Before | 4.1 s | 1.2 to 3.7 s | 3.8 s | 2.2 s | 3.1 s |
| Escapes, first form | 2.5 s | 0.75 to 2.9 s | 2.4 s | 1.4 s | 2.5 s |
| With the four cures | 1.3 s | 0.8 to 1.2 s | 2.5 s | 1.8 s | 2.4 s |
| With early pings to the office | 1.7 s | 0.85 to 1.25 s | 2.2 s | 0.7 s | 1.9 s |
| With hedges to another site, and other work that made clients cheaper | 1.5 s | 0.65 to 1.1 s | 1.6 s | Under 0.1 s | **1.2 s** |

In the fourth run no call to save took over 1.6 s. The rest of its slowest waits was the load's own lateness, and the seconds with no fault had p99s of up to 2.4 s.
**The run that the limit is for, with 64 dealers on 128 nodes, was not measured.** On those 20 cores it was overloaded before any fault, in three tries.
In the last it saved about 380 deals a second during the cut, and **only 70 to 125 for the 15 s after the return**, while 32 nodes and an office caught up on the same cores. Whether catching up hurts saving on separate machines is open.

## Wrong guesses

- **A bare connection's time counted as a round trip.** On a link of 80 kbit/s the first handshake then passed for silence, and `TestANewcomerCrossesASlowLink` failed one time in eight. Only a handshake or a pong measures the link now.
- **Every call went behind a ping.** In the same test, pongs queued behind other gateways' pages, and it still failed 4 times in 100. Calls that fetch in bulk have none now.
- **A gateway was left only if it stayed silent.** On the grid, one that had lost half of its CPU to neighbours kept its members, since the whole ledger was slow too. An escape that wins now moves the member. That has a test in simulated time, and has not run on the grid.

## The spares' bytes

By arithmetic, a column has about 100 bytes of a trade of 2 KB, which is 2 MB/s at 20,000 a second. Beside 16 silent seats, each of the 46 dealers that acknowledge fetches and syncs 16 columns. That is 32 MB/s, or 260 Mbit/s each way, and 1.5 GB/s for all.
Two thirds of it cross between sites, so each of the three sites sends and takes about 2.6 Gbit/s. One more slow seat makes it 21 columns, and a third more. Rows of width 4 would cut a dealer's part to 8 MB/s.
So spares do not bind on ports of 1 Gbit/s, but they do where a site has under 3 Gbit/s to the others. No run here had a limit on its links, and wide rows were not built.

## What is left

- A member's first trade after the cut still takes two round trips of waiting, a dial, a handshake and a save: about 0.7 s. Only a second connection, held open by every member, would save the dial and the handshake.
- Members know the sites only of the gateways in genesis, as it named them. Beside a second dead gateway whose site is unknown, a trade takes 0.95 s if that is silent, and 2.6 s if it answers pings.
- **The cost in an overload is not settled.** `dip` passed. `fivefold` had 55, 68 and 76% of its capacity, and the build before had 88 and 58% beside the last two. The load was 50 s late for want of CPU in all five, so they measure the machine.
- TypeScript has no escapes.
