# Rosters in pieces

## The problem

Each change of members stopped all trading by name until someone copied a file to a gateway. Then every controller downloaded 3.6 MB, which is 144 GB for the grid, and was the main loop of [the collapse](collapse.md).
A roster's digest was one hash of all of it, so nothing could be verified before the last byte, and a dripping liar looked like a slow link. Leaders, trials, takeovers and three timeouts had grown around that, in two languages, and bugs [147](bugs/147-a-roster-over-a-slow-link.md) and [162](bugs/162-trials-choke-a-very-slow-link.md) were still open.

## The format

Only the last option was built.

| Option | For | Against |
|---|---|---|
| Keep the flat digest, and verify pieces backwards from SHA-256's inner states | No new format | A piece verifies only after all later ones, so one withheld piece blocks the rest. Every change rehashes the whole roster. |
| Keep the flat digest, and have the holders sign a Merkle root beside it | Old builds could read it | The ledger would not bind the root, so the authority could show two members different cards. |
| Chain the digests of the changes | The smallest change | A newcomer can verify only in order, and the first roster is one huge change. |
| **A log that only grows, under a Merkle root** | A change is a suffix, and a whole roster is the same bytes in pieces. A later roster can prove any piece of an earlier one. | A second version of the file. |

The log is derived from the file's fields, so the JSON is the same but for its version, and a flat roster has a log too. Flat rosters therefore get small changes at once, and the first roster of version 5 is a small change from the last flat one.

| With 40,000 members | Before | Flat | Version 5 |
|---|---|---|---|
| One admission and one removal, on the wire with 12 gateways | 3.6 MB | 914 bytes | 882 bytes |
| A controller's CPU for that (`BenchmarkExtend`, on a shared machine) | not measured; loading the file takes 117 ms | 5.2 ms | 1.0 ms |
| Allocated | | 7.9 MB | 3.9 MB |

The bytes were measured with 20,000 members, and do not depend on their number. What is left of the cost is one copy of `Roster.Cards`, which is a public slice that earlier rosters' readers still hold. The indexes are shared until 64 cards are new. Clients in one process that share a roster share its successor, though each fetches and verifies the change.
Writing 7.6 MB of JSON would have cost far more than all this, so the file is rewritten only once the log has grown by a 1,024th.

## The scheduler

These are the times for 20,000 cards in simulated time, once each. The log is 8% smaller than the old encoding.

| Case | Before | Now | The link needs |
|---|---|---|---|
| 12 gateways, 40 kbit/s | never | 393 s | 362 s |
| 6 gateways, 100 kbit/s | 262 s | 148 s | 145 s |
| 12 gateways, 140 kbit/s | 233 s | 106 s | 103 s |
| 12 gateways, 300 kbit/s | 81 s | 50 s | 48 s |
| Three staggered liars first | 68 s | 3.1 s | 0.1 s |

The first design had four rules: a window by verified pieces, different pieces for different sources, a further source each second, and no timeouts. Each of these went wrong with it.

- **It collapsed at 40 kbit/s,** with 81 KB verified of 9,067 carried in 30 minutes. Twelve sources made each piece take 40 s, the transport took their connections for dead, and the stall brought in more. A model with no transport had predicted 438 s. A slow source now makes way for another that delivers, which alone gave the 393 s.
- **A liar that earned a full window and then sat on it** cost a round trip for each of its pieces, since duplicates went one at a time. Duplicating every piece that was a second old cured that, but wasted 20% at 2 Mbit/s (2,217 KB for 1,809). Pieces are now duplicated only if their holders have been quiet, and that link carries 1,889 KB.
- **A window of three after the first piece** made five shed requests in a minute, where the test of retry-after allows three. It now grows from the second piece within a second. The price is that it does not grow over a round trip of more than a second.
- **A lost request then held the window's one place for ever.** A resend now writes the source's earlier requests off.

A further source costs a token of the client's budget, and only a prompt piece returns it. A prompt head does not, because heads are not paced, and every client would then spread to every busy gateway.

## Delivery

Delivering after the decree would still stop everyone for as long as `apply` takes to see the block, and for good if it crashed in between. So it delivers first, and gateways hold the roster until a block names it. Gateways that refuse it do not stop the decree, since they could otherwise keep a stolen key alive.

A first form kept the roster from a gateway that the decree removes. But members who know only that gateway learn its successor from it, and the roster has no member that it did not know. A first form also let a gateway take a later roster from another, as members do. A liar could then have had it serve members whose admission was never ordered.

## Under load

`roster_changes` was cut to 2,000 real clients, 70 s and three faults, which make six rosters. It ran at 500 trades a second with 4 dealers and 3 gateways, on 8 cores of a shared machine, once each.

| | Saved | p50 | Worst window's p99 |
|---|---|---|---|
| With the changes | 32,642 of 32,642 | 120 ms | 247 ms |
| Without | 32,642 of 32,642 | 122 ms | 236 ms |

A third run had a gateway down during one fault, and a handover before the next. It saved all 25,084 trades, and its worst p99 was 1,126 ms on a machine that others had overloaded. `make test-collapse-short` passed. No run has had 40,000 clients.

## What a roster costs

- The roster grows by one card for each admission, about 190 bytes as JSON and 90 in wire form, and by one digest for
  each change. Every member that trades by name, follows or keeps reading fetches each change, with a head of about 500
  bytes, and 70 more for each gateway that the roster lists or has removed.

## What liars cost a transfer

So a slow link carries each piece about once, and a source that drips needs no detecting. Each of the first three liars
that are asked before an honest source costs an interval. After that the budget is empty, and each costs 4 s if it is
silent, or 24 s if it drips true pieces or pleads overload.
