# An independent test of billing, rosters in pieces and anchors

A model that had written none of the three read their Go code, and then used them on real processes with 4 dealers and 2 gateways, on a shared machine. It ran no load, did not use PostgreSQL, and only read the TypeScript client.

## What it found

| Fault | Before the fix |
|---|---|
| [A gateway took a roster that was never ordered](bugs/204-a-gateway-took-an-unordered-roster.md) | A member was refused, and a stranger served. |
| [The agent believed a forged disclosure](bugs/205-the-agent-believed-a-forged-disclosure.md) | One trade was proven with two bodies. |
| [Old voting keys got into an anchor file](bugs/206-old-voting-keys-in-an-anchor.md) | In 5 runs of 20. |
| Strangers filled the office | Beside 4,104 silent connections, an inbox timed out. The office now uses the gateway's `Connections` in place of a cap of its own. |
| Strangers could fill a gateway with made-up flat heads, even at version 2 | It asked for their pieces. It now refuses a head with the digest of a roster that it has passed. Refusing every flat head after one of format 5 was tried first. That failed an existing test, and would not have helped at version 1. |
| [One bad author's signature slowed its batch](deals.md#one-bad-signature) | Checking 1,024 signatures took 16 times as long. |

The first three are of one kind: a comment or a document described a check, and no test had a liar that needed it.

## What found nothing

On real processes:

- One offer was accepted eight times at once, by the agent and the command, beside a handover. That made one trade. All eight got its receipt and none got `replayed`, so callers must count by the trade's ID.
- The deal's body was saved again by the taker, by the maker, by a third member, and to the taker itself. It counted once, and three were refused. An altered offer and one for another member were refused.
- A deal with a negative price spanned a day of 25 hours and the month's end. Its 186 lines gave the month's Wh, and a sum of zero.
- A revoked grant got no statement, even as of an earlier position. A replaced key and a removed member could neither save nor ask, and their open offers were refused.
- The agent queued a deal and a trade with the ledger down, and was killed. After a restart and a handover, each was saved once. An office on an empty database gave the same statement.
- A ledger of 8315baf changed its roster under that build, then under today's, and again at version 2. A member that began with the first roster followed from format 4 to format 5. Such a cluster gets no office from `sealed dev start`.

By reading:

- Forged pieces, a reordered log under a flat head, and a head of format 5 passed off as flat all end at the root or the digest. An upload of an earlier roster is dropped.
- TypeScript's pages, anchor files, heads and pieces are checked as Go's are. Neither moves a pin on the chain key alone.
- A trade with a wrong read key or a retired counterparty names nobody, so it cannot break that member's inbox. This was the tester's best guess, and was wrong.

## What it noticed and left

- Whoever has the head of a roster that was signed and is not ordered, as a lying gateway may, can still make up flat ones. That holds four uploads at a gateway, each up to 32 MB longer than its roster, and can put out the authority's upload of a large flat change.
- `deal offer` asks a gateway something only if its roster lacks the other party. The gateway can guess that this is a recent member, and if there is only one, which.
- A member's own statement counts everyone's refused trades. By varying `--as-of` it learns which positions were refused, though not whose they were.
- Three tests of a start's cost hold now only if there is an anchor. That is [the price of anchors](anchors.md#what-it-costs).
