# Who decides an offer's fate

All verdicts are model-labelled.

## The problem

Testers showed about twenty false answers about offers on 0.4.0, though the ledger saved each key once in every run. A controller that hears `expired_offer`, `lapsed` or `replayed` sells the same energy again.
A lapse was decided in five places, and only one knew of a lost ledger. None knew of a write-off. Five lists said which errors are final, and two of them disagreed about `unknown_member`.

## One function, and three values

`fate.Of` now decides from plain facts, and `unknown` is one of its answers. `Client.Fates`, `News.Lapsed` and a refused acceptance all ask it, and TypeScript has its twin. Package `code` has the one table of errors.

An acceptance can be saved under any key, so no look-up of a slot shows that none was. These were the ways to learn it:

| Option | Result |
|---|---|
| Search the ledger for the taker's own tag | It needs no office, but an offer has no time of making, so the search has no start. Fifteen minutes of the peak are 2.5 GB. Not built. |
| Save every acceptance under the offer's own key | The caller's key then stays empty, and can accept a second offer. Filling both takes two trades for every deal. Not built. |
| A hook that package `office` sets | A program that imports only `client` and `deal` would never get a final answer. Not built. |
| **Package `client` asks an office itself, only before a refusal** | Chosen. An acceptance that is in time is still one call to a gateway. |

**My first version had a new code, `unknown_fate`.** A recorded load of 100 s under faults then broke the checker's rule against false refusals 13 times, since its list of codes to repeat did not have that one.
A controller's list would not either. So the code is `unavailable`, and Go adds `ErrUnknownFate`. The same run showed that answering 503 to every conflict in the outbox refuses callers of a healthy ledger, so `replayed` stays where the ledger proves the key empty.

**A loss has no lower bound.** The office can say when the trades that it lacks were saved, but a deal's ID holds only the expiry. So one write-off would leave every later offer `unknown` for ever.
The agent therefore notes when it made each offer, which a lost disk must not move later. I first took the pledge's block, but the command may have signed the same offer before that ([1654](bugs/1654-a-pledge-dated-an-older-offer.md)). A taker has no such time, and gets `unavailable` for a late acceptance until the trades return.

## A second key

A key that is told "accepted before" and stays empty can accept a second offer. Answering `replayed` costs nothing, and was built first. It failed the test of an upgraded agent: 0.3.0 saved every acceptance under the offer's own key, and its repeats must get 200.
So the second key saves the offer too, late or not, and then gets the first receipt.

## An offer after a lost disk

After the loss, the agent must sign the same terms again and refuse any others. It can tell them apart only by something that was stored elsewhere before.

| Option | Result |
|---|---|
| Ask the office for a deal with the key's nonce | It misses a first offer that is still open. Not built. |
| Refuse every key that is older than the folder | That refuses the true repeat, which is promised. Not built. |
| Count one deal for each nonce | It changes the verdict on saved trades, and leaves a taker with a receipt for nothing. Not built. |
| Pledge in the background, and sign at once | It keeps offers in an outage, and leaves the bug for a disk that is lost before the pledge is saved. Not built. |
| **Pledge before the offer is given out** | Chosen. |

A withdrawal would have served as the pledge, but it is in its author's inbox, where every controller would have met it. So the pledge's author is a key that follows from the terms. No inbox has it, and a repeat checks the terms by the author's tag, with no read.

**It is the dearest cure here.** A deal between agents is now two trades and two calls, and every offer that lapses is one. Offers need the ledger. Statements count pledges among the refused trades. Positions move, so the tutorial's closing became `--as-of 4`.
On four local dealers, `POST /v1/offers` under a dated key took 3.8, 3.9 and 4.1 ms at the median with 0.4.0, and 100 ms in each of three runs with the pledge. The runs alternated, with 200 offers one after another. That is the wait for a block, so a maker of many offers must ask for them side by side.
The command and the SDKs save no pledge. They never promised to refuse other terms, and their deals are still one call.

### Can a sound agent do without it?

That was looked at again for 0.4.2, and the answer is no. Take two histories in which an agent signs an offer under one key and then loses its folder. It has signed the price A in one, and B in the other. Its successor is asked for B.
It must refuse in the first history and sign in the second, so something outside the folder must differ between them before the offer leaves. An agent that is sound when it signs cannot know that its folder will survive, so being sound saves it nothing.

| A cheaper way | What it gives up |
|---|---|
| Only a new or restored folder is careful, and refuses keys from before its start | The true repeat, and also every key that a controller made while its agent was down. A restored image of the whole machine does not know that it was restored. |
| Sign at once, pledge in the background, and let a new folder refuse the old keys that have no pledge | It saves the wait and not the trade. It refuses the same unused keys, and two copies that run together both sign. |
| One pledge for many offers | It saves trades and not the wait, and only for a maker of many offers at once. A successor could not find a key's pledge without reading them all. |
| Keep the pledge at the offices | An office may be rebuilt from the ledger, which would forget it, and offers would stop while the offices are down. |

So the pledge stays. It is already kept off a repeat that the folder knows, off offers to cancel, and off the command and the SDKs.

## What is left

- A watch does not know what its office lacks ([1648](bugs/1648-a-watch-does-not-know-what-its-office-lacks.md)), and another copy of a profile does not know of a cancellation ([1649](bugs/1649-another-copy-accepts-a-cancelled-offer.md)).
- A page cannot ask an office, whose WebSocket carries only watches. So a late acceptance there is `unavailable` for good.
- A second key that comes in time gets the receipt of a second trade, which adds nothing, unless the agent's record refuses it. That answer is true, and refusing it would take a call to an office for every acceptance.
- A maker that has lost its disk, and repeats an offer after its expiry, gets `expired_offer` whether or not the offer was accepted. The message says so.
- `offices.Caller` repeats some 30 lines of the transport of package `office`, which should move down to it.
