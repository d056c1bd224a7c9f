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
- The member then keeps to the gateway that served it, with no further handshake. Every 30 to 45 s one trade is a trial of the one that it left. Without that, gateways that had been down would stay empty.
