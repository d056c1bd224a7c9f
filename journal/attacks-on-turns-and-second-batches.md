# Attacks on turns, fallbacks and second batches

A model that wrote none of them read the diffs from d155c83d. It had twenty minutes on a crowded machine, so most of this is reading.
One attack worked: [a stranger could keep its turn for good](bugs/223-a-flood-kept-its-turn.md). The rule had been measured only with honest clients, whose sockets always run dry.

`TestSecondBatchesUnderFaults` also passed on 240 new seeds, from 1000: every trade ended once, and no sound one failed.

## Read, and not run

| Attack | Why it fails |
|---|---|
| Late acks get a trade ordered in its first batch as well as its second | The ticket has left the first. The second's entry does not count it, and the gateway looks up where it was saved |
| A trade is counted twice as doubted, or leaves the window twice | None is set aside once its batch has listed its doubts, and the backlog skips a ticket that has left |
| Two second batches of the same trade share an ID | Each header has a fresh nonce |
| Liars frame a member through the second batch | Blame takes f + 1 refusals in one batch, and second batches are left out of the comparison of members |
| A stranger's fallback clears its handshake's deadline | The timeout is a context, which closes the connection |
| Fallbacks are declined for good | The waits are measured anew in each tick, and a call that is held for 5 or 15 s dials with no mark |
| The heirs of a lapsed transfer come in by an anchor or a decree (bug 214) | Members and gateways heed a succession only from a given roster or anchor file, a kept roster or a verified block |
| A false piece of a committee, or an older committee's proof (bug 104) | The length under the hash fixes the last piece's index, and an older proof displaces no assembly |
| Liars inflate the height that a returning node chases (bug 71) | It is one that f + 1 dealers have told |

## Left as it is

- A second batch takes a twelfth of the trades, not of the bytes. Liars that refuse just the largest trades can have nearly all of a mixed batch's bytes sent and kept twice. It happens once, since a second batch has no reserve.
- In the story "every gateway is full for ten seconds" a member now makes 34 attempts, and made 22 before detours came sooner. Its budget and windows still bound them.
- The cure of bug 215 marks only seats that lost their links. One that misses its own proposal passes for absent until it speaks, each lap anew. Nobody has scripted that.
