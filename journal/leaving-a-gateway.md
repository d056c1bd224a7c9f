# Leaving a gateway

## The problem

One honest gateway should be enough. Four bugs broke that ([253](bugs/253-a-late-hedge-never-has-time-to-end.md), [441](bugs/441-a-liar-names-one-committee-at-a-time.md), [442](bugs/442-a-liar-holds-the-proof-of-the-tip.md), [443](bugs/443-a-liar-spends-the-token-to-leave.md)), with two causes.
Some of a call's time counted against nobody. And leaving cost a token, from a budget that a liar can empty: it need only hold each trade until the hedge has left. To the member that looks just like a ledger that is slow for all, on which it must stay.

## The options

| Option | Verdict |
|---|---|
| Refund false notices | It closes one way of many. |
| A second purse for leaving, or a free move each minute | In an overload 40,000 members would each make a handshake a minute that no gateway can decline. Handshakes were a cause of [the collapse](collapse.md). |
| Overdraw the budget for a hedge at a call's start | It sends a second copy. A liar that holds one trade in ten mostly wins that race, and keeps the member. |
| Shun a gateway when a call times out there | It cures 253 alone, and in a stall every call dials another gateway. |
| **A trial** | One call goes first to the next gateway, marked as a fallback. If it is served, the member stays there. If it is declined or fails, the call begins again at the old gateway. |

Only the last was built. The member cannot tell a liar from a full ledger, but the next gateway can, so it decides. That is how [a starved member's detour](one-detour.md) already moves. A trial needs no token, makes no second copy, and risks one call.

## The rule

In Go each step of a trade has its own score, so that prompt proofs do not excuse slow saves. A save is slow after 0.5 s, and a proof after 0.25 s. One limit for their sum was dropped on paper: honest trades by name often pass 0.5 s at full load, and every member would then move each minute.
A member that wants to leave and cannot pay holds a trial after 30 to 45 s, or after 8 to 12 s if its calls time out unanswered. Gateways have trials in turn, so each liar costs about a minute.

TypeScript keeps to no gateway. It takes the least busy for each call, and for 10 s a held call now counts as up to four calls in flight. That sends nothing more.

## The cost

In simulated time, a member with no tokens on a ledger that is slow for all makes at most two dials a minute, each of which can be declined, and no copy. `TestMembersSendLittleToGatewaysThatAreAllFull` keeps its limits. Nothing here has run with 40,000 members.

The first run of `make test-collapse` afterwards had `fivefold` at 78% of capacity, which fails, with other changes in the same build. One guess was that slow proofs now move members early in an overload, while they have tokens.
A simulation did not bear that out. With 500 members and four gateways that shed 60% of trades, handshakes went from 1,256 to 1,261 and attempts from 52,956 to 53,816. Three other overloads raised neither by over 2.2%. Making such moves trials changed nothing, and was not kept.
