# Telling a cheater from a framed member

**The problem.** A gateway sees each trade's sender and which dealers refused its shares. More than 21 refusals prove a cheat. Up to 21
prove nothing: a cheater who spoils exactly 21 shares and an honest member whom 21 liars refuse produce the same acks. Any fixed rule on
the count either lets the first go or lets the liars throttle whom they like.

**What separates them.** Batches are shuffled and trades carry no name, so liars cannot aim. Whatever they refuse is spread over the members
of a batch alike, and only a cheater stands out again and again. `internal/gateway/throttle` (0c1c2b6) makes that a test by betting. In each batch
every member stakes one trade. Its odds are multiplied by a factor that depends only on how that trade ranks among the others, and that
averages at most 1 whatever was refused. The odds of an honest member then reach 10^12, the threshold, about once in 10^12 batches. This needs no model
of the liars, who may adapt as they please.

All figures are from a seeded simulation with 64 seats, 21 liars and Zipf senders, so they do not depend on the machine:
`go test ./internal/gateway/throttle -v`.

## Bad trades until the cheater is convicted

Medians of 9 seeds, one bad trade in each batch. 40 trades a batch is near what a gateway sees at 1,000 a second in all, and 400 near the peak.

| Meanwhile the liars refuse | 21 victims, 40 a batch | 1 victim, 40 | 21 victims, 400 | 1 victim, 400 |
|---|---|---|---|---|
| nothing | 13 | 13 | 7 | 7 |
| everything | 13 | 18 | 7 | 9 |
| the same random tenth | 17 | 30 | 8 | 11 |
| the same random half | 18 | 46 | 8 | 12 |
| each its own tenth | 29 | 133 | 12 | 19 |
| each its own half | 30 | 55 | 12 | 19 |

With no cheater, over 24 runs of up to 200,000 trades, the highest that any member got was e^8.2, against a threshold of e^27.6.

## Variants tried

Each is a change of one line in `compare.go`, run against the same tests, and none was committed.

| Variant | Result |
|---|---|
| Rank by the number of refusals | Simpler, but noise hides a small cheat: with each liar refusing its own tenth, a cheater with one victim was still free after 500 trades. Kept instead: each seat has one unit of blame, divided among the trades that it refuses. |
| Compare across size classes | Liars who refuse one rare size frame the member who uses it: after 14 batches of 40, or 7 of 400. Trades are compared only within one class and one birth time, since a slow clock or an old draft shows in the commitment too. |
| Pay out as if every member were honest | A quarter faster (10 trades for 13), and three times under noise (45 for 133). But liars who spare their accomplices' trades framed an honest member in 121 batches. Kept instead: the bet stays fair with half of a batch's members in league with the liars. |
| Stake a member's first trade in the batch, or all of them | Passed every test, and is wrong on paper: a busy member's first trade lies early, where liars can aim, and several trades of one member are not independent bets. The halved payout hid it. The pick is random, and now has a test of its own. |

## A trade that comes again

The argument above missed that a trade which gets no quorum is sent again, and that dealers know it. Liars who refuse the same trade each time turn one bet into many:
in batches of 40, the twelfth attempt got its honest member throttled. Since c61aa42 a gateway remembers the last 32,768 trades or more that counted against their members, and
stakes none of them again. A cheater gains nothing, as its first attempt counts. This was found by reading, and shown in simulation; no lab run is known to have hit it.

## What a throttle is

Certain evidence (garbage, a failed public check, more than 21 refusals) adds 1 to a debt that halves each minute, and a conviction raises it to at
least 8. Above 4, `Submit` answers `throttled` before it reads the body, for four minutes at most. The tolerance lets the author of a broken
controller see the real error first. Reads are never throttled. Refusals by a seat that has no delivery key are not counted: it would be the 22nd beside 21 liars.

## What it does not do

- A cheater who is alone in its batch, or picks a size class that nobody else uses, is never convicted for 21 refusals or fewer. That costs
  the ledger one bit in some acks, and the cheater's own trade its margin.
- A counterparty can recognise the trades sent to it. One that tells 21 lying dealers can get a member throttled who trades with it often, as can accomplices
  who make up more than half of the member's batches. The acks are then truly those of a cheat, and only a dealer's proof of a bad share could tell them apart.
- So can a lying gateway, and with one lying dealer. It drops a member's trades and points them out, and they come again through an honest gateway. In batches of 40 the twelfth
  got the member throttled there for a minute, in simulation. The trades are still saved, and the remedy is to remove that gateway.
  Letting a member mark a trade as seen elsewhere would let every cheater do so. A real fix needs the member to open the disputed share to the gateway, which is a change of protocol, and was not built.
- Each gateway keeps its own book, in memory.

Since the fix of [bug 65](bugs/65-framed-member.md) a conviction adds no debt. It costs a member its priority under overload, and only certain evidence throttles.
Since [the siege](siege.md), members also share one tolerance of 64 offences. Past it, each offence costs four minutes.
