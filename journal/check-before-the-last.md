# The check before the last

A model that had written none of the system ran [the promise check](../promise-check/README.md) on scenes that [had not met version 4](check-of-version-4.md), and made it ready for the final code.
**No rule about safety broke. Three about time did, and P56 is not fixed.** This is not a whole check, and none of it is of the final code.

## The runs

Two or three at a time shared eight cores of a crowded machine, with files in memory. All had deals and watchers.

| Run | Commit | Seed | Dealers, and trades a second | Scenes | Honest trades, all saved | Broken |
|---|---|---|---|---|---|---|
| 1 | 5ec85734 | 91001 | 16, 200, with archives | `few-restarted`, `wipe-a-third`, the office's three, and both of a lost site | 94,667 | **P19** |
| 2 | 5ec85734 | 91002 | 16, 200, with archives | `changing-rosters`, `anchor-beside-a-dead-third`, `kill-the-agent`, `overload`, `replace-authority`, `changing-nodes` | 195,987 | **P19, P49** |
| 3 | 5ec85734, with the new rules | 91003 | 4, 20, with votes to all | `kill-gateways`, `kill-the-office`, `salvage` | 1,318 | None |
| 4 | 2d865139 | 91004 | 64, 15, with archives | `kill-everything-and-spoil-a-third-in-handover`, `lose-a-site`, `salvage` | 5,995 | None |
| 5 | 3f0aeeee | 91005 | 7, 30, with archives and votes to all | 25: all 17 in a handover, `few-returned`, `revoked-grant`, `replaced-key`, `wipes-in-a-row`, `liars-and-a-crash`, `lying-dealers`, `replace-audit-key`, `salvage` | 23,173 | None |
| 6 | 3f0aeeee | 91006 | 16, 100, with archives | 13: eight of the first 36, `replaced-key`, the archives' two, `kill-the-agent`, `overload` | 89,976 | **P49, P56** |
| 7 | 3f0aeeee, with the fix of bug 1331 | 91007 | 16, 100 | `overload` | 52,693 | None |

The short form, and six trials of one scene at 4 dealers, also held. In run 5 the judge noticed all 46 forgeries.

**P19: four calls seemed to outlive their deadlines, each after a blackout.** That was the check's own queue ([bug 1330](bugs/1330-the-check-began-a-deadline-in-its-own-queue.md)). Runs 4 to 7 have the fix.

**P49: under overload, 70% and 76% of the capacity were saved, where 80% is required.** In both runs the check had given the nodes unequal time in the phases that it compares ([bug 1331](bugs/1331-the-checks-overload-kept-bad-time.md)).
So those runs show nothing either way. Run 7, which saved 95%, is the only one with the mended timing, and it also had quieter cores.

**P56, in `archives-away` of run 6: in five windows of six, over 1% of the trades took over 2 s.** The worst had 279 of 894, and the slowest trade took 5.3 s. The median was 0.1 s until the archives went, and 0.3 to 2.1 s for the next 35 s, which had two handovers.
A handover in the next scene delayed no trade by 2 s, so crowded cores alone are an unlikely cause. Nodes logged that the scrub had found damage, and that they could not make lost files again. Such repairs may have taken the cores, but no profile was taken.
[The check of 2cf393d](check-of-2cf393d.md) broke P56 in the same scene. **It is not fixed.** It was later traced as [bug 1460](bugs/1460-archives-bursts-fill-shared-cores.md), and the scrub had no part in it.

## What the check lacked

- **It had never run the default way of voting.** `sealed dev up` sets `collect_votes` on one machine, so no scene had met [votes to all](votes-to-all.md), which a deployment uses. The flag `-votes-to-all` takes that setting out.
- **P60 had no rule.** Each failed order now records whether the SDK calls its error final, and the judge holds that against whether a receipt came.
- **P75 had no rule.** A quarter of the market's deals now meet an adjustment. The judge works out the amount in force from the specification alone, and holds every statement against it.
- **P69, P71 and P76 still have none.** The first two are about founding a ledger, which no fault under load touches, and the third takes many machines. [The list](../docs/promise-list.md) names their tests.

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
