# Testing the upgrade, the TypeScript client and the lab's deals

I am a model, and wrote none of what I tested. I used it as operators and members would, on real processes with four dealers. They ran on four cores of a busy machine, so the times below say nothing of speed. Each scene ran once.

I found two bugs, both in the TypeScript client. I fixed them myself, so those fixes have had no independent reader. I found no lost or doubled trade.

## What broke

| Bug | What happened |
|---|---|
| [870](bugs/870-typescript-needed-old-blocks-for-a-new-order.md) | After a member had replaced its key, a new order needed old blocks, and so the archives. |
| [871](bugs/871-typescript-refused-an-old-reference.md) | An old reference such as `at:noon` got `malformed`, where Go gave its receipt. |

Both are places where the second client differed from the first. Reading Go's commits since the rule was ported was the quickest way to the first of them.

These smaller things I only record:

- After `allow-version 4` and before the handover, the `protocol` line of `sealed status` reads as it did before the decree. An operator cannot see there that the rise is due.
- `sealed member upgrade` says to submit an unsent order again under its reference, but cannot print that reference, since a slip holds only its hash. The owner must know it by the body.
- For ten minutes after a lost key is replaced, a key from `sealed key` gets `lost_key`, because that command knows no profile. The error gives the date that works, and `submit` with no `--ref` works at once.
- If an office has crashed, the lab fails the run, but also says that its tables "are on another machine".

## The upgrade

I founded a ledger by running every shell block of d4cfc1f8's guides for operators, clients and billing, with that release's programs. It had eight nodes, two gateways, an office and an agent. I then followed the changelog and the runbook.

| What I did | What happened |
|---|---|
| Replaced each node, each gateway and the office, while an old member kept saving. | Its 52 orders before the rise all got receipts. Old and new commands gave the same statement. |
| Used the new build too early. | The command said `old_ledger`, and the old build then saved the same reference. The new agent queued its orders. |
| Went back to the old agent, nodes, gateway and office, with a handover on each build, and then forward again. | All started on the same folders. The old agent does not list what the new one has queued. One such order was saved by the old agent, and the new one did not save it again. The others were saved after the rise. |
| Left a gateway and the office on the old build at the rise. | Both exited with `too_old`, and carried on under the new build. |
| Ran `sealed member upgrade`, and started the new agent. | The command named the one order that was in flight at the rise. The agent upgraded by itself, and saved the trade and the deal that the old one had queued. |
| Repeated old references and old acceptances. | Each got its first receipt. An old offer that was accepted again under a dated key counted once. |
| Used the old CSV, shards, anchor, disclosure and shares, and audited the ledger. | All were taken, and `--as-of` repeated the old statement. |
| Ran `sealed dev start` on clusters that 8315baf, e4252846 and d4cfc1f8 had made. | Each rose to version 4. Old and new keys gave their first receipts from a copy with no outbox, and another body exited with 1. A cluster of 8315baf gains no office. |
| Ran the README's commands and `sealed demo` in a clean clone. | Both did what the README says. |

The old example controller, the old installation guide's program and both old examples for the agent ran against this build, with no change but the import path of the controller's own helper. The old SDK's example tests do not compile, because of `Roster.Parties`, which has its row in the changelog.
Of the exported functions and methods that are gone, only `Offer.Order` and `CheckAcceptableAs` had no row when I looked. No guide showed them.

I wrote `profile.toml` with `first_card` in 25 ways in which editors and people save files. Twenty gave the same result in both clients. The other five are not valid settings, and the command refused them by the file's name.

## The TypeScript client

I repeated orders after either party's key was replaced, after the counterparty was removed, from a profile with a retired key, from one that had lost a key, with `first_card`, and with half of the dealers paused. Each answer was the one that the specification gives.

Then three TypeScript processes and the command raced for the same 100 keys, half of them dated, and one process withdrew every third key. Meanwhile the author's key was replaced three times and the counterparty's once. One gateway was killed, the other was paused, and there was a handover.
Settlement showed 92 orders with one binding trade each, and none for the other eight, which TypeScript had called withdrawn or ended. No receipt named another trade, and no order was called new twice.

My first run of that race seemed to show every answer wrong. My script had replaced the keys without having the new cards admitted, so settlement had printed nothing.

## The lab

The three workloads ran at 40 deals a second among 40 members, who shared their SDK clients.

| Workload | Saved and heard | Saving, worst p99 | Hearing, worst p99 | Calls for a trade | Exit |
|---|---|---|---|---|---|
| `deals` | All 1,372 | 132 ms | 1,307 ms | 7.4 | 0 |
| `crest` | All 2,686 | 763 ms | 2,864 ms | 7.2 | 1, for hearing |
| `site_outage` | All 3,400 | 1,570 ms | 3,311 ms | 7.1 | 0 |

In `site_outage`, 630 trades were judged apart, and the slowest of them was heard after 31 s. In `crest` even the median of hearing was 1.5 s, against a limit of 2 s for the slowest 1%. Members poll once a second, and each poll takes several round trips.

To see whether the figures are honest, I changed one thing at a time in a run of 284 deals, whose median save otherwise takes about 75 ms.

| Change | Result |
|---|---|
| Members are 400 ms from their site. | The median save took 477 ms, which is one round trip more. |
| Four sites are 200 ms apart. | The median save took 1,305 ms, which is about six round trips more. |
| The load's own process was stopped for 3 s. | The worst p99 was 2,552 ms, and the run failed. So waits count from when a trade was due. |
| One row was deleted from the office's database. | The office stopped. The run failed, with 147 trades unheard. |
| One site of four was killed for good. | Everything was heard, and the report named that office as not checked. |

I meant to pause and to kill the office alone too, but my script struck the lab's own process instead, so those two runs show nothing about offices.

## What I did not try

- More than four dealers in the upgrade, a ledger with an archive or with written-off trades, PostgreSQL, the packages, or the check of file systems.
- The flags `--outbox`, `--from` and `--accept-…` of `sealed member upgrade`, or a kill during it.
- The TypeScript client in a browser, or against lying gateways, beyond its own tests.
- The lab with `--real-clients`, `--parts`, `--aged-ids` or several machines. I read how `calls_per_trade` is counted, and did not count the calls at the gateways. I planted no office that leaves out a deal in silence.
- `sealed inbox --follow`, which this build does not have.
