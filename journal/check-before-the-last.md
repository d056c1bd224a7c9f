# The check before the last

A model that had written none of the system ran [the promise check](../promise-check/README.md) on scenes that [had not met version 4](check-of-version-4.md), and made it ready for the final code.

## What the check lacked

- **It had never run the default way of voting.** `sealed dev up` sets `collect_votes` on one machine, so no scene had met [votes to all](votes-to-all.md), which a deployment uses. The flag `-votes-to-all` takes that setting out.
- **P60 had no rule.** Each failed order now records whether the SDK calls its error final, and the judge holds that against whether a receipt came.
- **P75 had no rule.** A quarter of the market's deals now meet an adjustment. The judge works out the amount in force from the specification alone, and holds every statement against it.
- **P69, P71 and P76 still have none.** The first two are about founding a ledger, which no fault under load touches, and the third takes many machines. [The list](../docs/promise-list.md) names their tests.
- **It timed its own queue** ([bug 1330](bugs/1330-the-check-began-a-deadline-in-its-own-queue.md)).

## Four sites on separate machines

**The question for the VMs:** do whole deals, watchers and offices keep their promises when a site truly loses power, when it is cut off for longer than a watcher may stay deaf, and when all four lose power in a handover?
One machine shares a kernel and a cache among its sites, and its cuts are rules on a loopback. [The earlier runs](check-on-separate-machines.md) had no deals, offices or sites, and were of version 2.

The smallest cluster that answers it has five VMs: one for each site, and one for the clients. The run [`apart-sites`](../tools/verification/runs/apart-sites.timetable.json) of [apart.py](../tools/verification/apart.py) gives each site 32 nodes, two gateways and an office.
A thousand members watch their inboxes, and make 300 deals a second for 195 s, beside cheaters. No process lies, since a lost site leaves only five seats to spare, and the promise check has the liars.

| Second | Fault |
|---|---|
| 6 | In a handover, two incoming dealers return on old folders, and two outgoing ones on empty ones |
| 43 to 55 | A site loses power, in a handover |
| 70 to 150 | Another is cut off from everybody, through a handover and a revocation |
| 166 to 184 | All four are frozen as a re-sharing begins, and lose power |

The judges are the earlier ones, with two more rules whose limits were fixed before any run. While one site is away, each 10 s must save a quarter of the load, and a handover must end within the cut.
Every saved trade must be heard, and in the worst 10 s, 99% within 75 s. The offices' tables are not read, since they lie on other machines, but their statements and inboxes are.

It was rehearsed twice on one machine, with 16 dealers on 5ec85734. The first rehearsal was stopped, because on crowded cores the watches took 22 s to connect, and the load missed its start. The lead is now 25 s, and the members are half as many.
**The second passed,** at 60 deals a second. All 11,980 were saved and heard, the worst window's p99 for hearing was 41 s, and saving resumed 5 s after the blackout.
