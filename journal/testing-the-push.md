# Testing the office's push

A tester, a model, that had written none of the push tried to make a watcher miss, repeat or misjudge a deal. It read the code behind each promise, and then aimed one fault at it.
The runs on real processes had 4 dealers among 8 nodes, on three shared cores. Each was made once, unless it says otherwise. The truth was always the plain inbox, which rebuilds each trade from the dealers.

## What broke

| Bug | The fault | What the watcher got |
|---|---|---|
| [970](bugs/970-a-cursor-passed-discarded-output.md) | Standard output was closed. | The cursor passed eight trades that nobody had got. |
| [971](bugs/971-the-cursor-of-another.md) | The cursor was another ledger's, or another member's. | Deals were skipped in silence. |
| [972](bugs/972-a-watch-sees-half-a-void.md) | A deal was voided. | The first party could not tell a whole void from half of one, and the agent kept showing the deal as standing. |
| [973](bugs/973-a-watch-outlived-the-offices-key.md) | The office's key was replaced during a watch. | It went on believing the holder of the old key. |
| [974](bugs/974-a-lost-trade-stopped-a-watch.md) | A trade that the member had saved before version 4 was lost and written off. | It never heard anything again. |
| [975](bugs/975-an-office-could-flood-the-gateways.md) | A scripted office sent two true old committees in turn. | It called the gateways 1,200 times a second. |
| [976](bugs/976-frames-that-say-nothing-kept-a-watch.md) | A scripted office sent only parts of proofs. | It had neither news nor an outage. |
| [977](bugs/977-a-repeated-trade-was-checked-each-time.md) | A scripted office repeated one old trade. | It called the gateways 120 times a second, also after 975 was fixed. |
| [978](bugs/978-a-short-page-said-that-no-more-follow.md) | The agent was asked while its watch caught up. | The page said that no more trades follow. |
| [979](bugs/979-a-returned-void-told-one-party.md) | Half of a void was written off, and returned. | The other party was never told that the deal had ended, also after 972 was fixed. |

The builders fixed the first seven, and the tester ran each attack again on the fix.

None of the ten was in the stream's order or in its proofs. Three came from turning a call into a connection. A call proves the office's key, sees the present state of a deal, and ends, so
it needed no rule for a key that changes, for a void that becomes whole, or for a peer that keeps talking. Whoever keeps another call open should ask what its repetition used to check.

## What held

| Attempt | Result |
|---|---|
| Three runs of 60 to 120 s, with one office on SQLite and one on PostgreSQL, at two watchers a process. About every two seconds an office was killed or restored, with its database and its proofs from different moments, or its file of proofs was cut or removed, or a worker, a follower or the agent was killed, or there was a handover or a new audit key. Members made deals, second acceptances, cancellations and voids. | Five followers and one agent were owed 2,520 items, and none was missed or wrong. The first and third runs had no repeat, and the second did not count amended voids apart from repeats. In the two runs after the fix of 972, every member knew of each of its deals that had ended. |
| 11,000 trades of up to 64 KiB, to a follower that was stopped meanwhile, and to three callers of one agent. One caller was slow, and one threw away 30% of its answers. | All had the same 10,980 positions, once and in order. |
| A member was away for 24 handovers and an anchor. The office then lost its checkpoint and its proofs. | It caught up from a whole cursor and from none. |
| An office and a ledger of d4cfc1f8 were upgraded beneath a running follower. | It said that the office serves no watch, and then gave all the old trades, equal to the old build's listing. |
| An acceptance and a cancellation were destroyed on the nodes and written off, and then two nodes' disks came back. | A live follower, one that was away and the agent were all told. So was one that moved to an office which had never lacked the trade. |
| Sixteen acceptances raced their offers' deadlines. | Nine were in time. The maker was never told of a false lapse, and knew within 0.8 s. |
| Both parties' keys were replaced, a member was removed, and its name was given to another. | The retired key and a stranger got `unknown_member`. The new holder got each old trade's position, ID and time as `unreadable`, as the listing gives them. |
| The office's key was replaced, and it started again under the new one. | The follower went on by itself. |
| An office hung, its database hung, or it lost its gateways. | The follower had the deal from the other office after 37 s and 16 s, and reported the third outage after 12 s. |
| The output was full, or the cursor was empty, malformed, ahead of the ledger, or in a folder that does not exist. | Each was an error, and no cursor passed a trade. |

## Wrong guesses

- Restores were expected to lose trades at the seam between the database and the files. They cannot, since a proof is looked up by position and ID, and anything else counts as missing.
- Wiping the history of six nodes of eight did not lose a batch. It took two handovers, and removing the other two nodes' spare and pending columns as well.
- The first hung office seemed to wake by itself. The kernel had continued it when the test's shell exited, so that run was made again in a session of its own.

## Seen and left

- **A written-off acceptance looks like a lapse** at an office that never read it. [The guide](../docs/billing.md#hear-of-deals) says so.
- **A false pong can put a stored cursor past the ledger's end,** by reading. Every office then refuses it, and the member must start from its last trade's position.
- **An office can keep a watch without news** by repeating a returned record. It gains nothing over sending false pongs.
- **A worker that hangs is ended only once its socket is full,** by reading. Until then it is handed watchers while it has room, and they time out.
- **One SIGTERM does not end a follower whose pipe is full.** A second one does.

Proofs were not left to expire on real processes, since the least `proof_days` is 1. Nothing was run with 64 dealers, or past the first file of proofs.
