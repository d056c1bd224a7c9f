# The check of version 4, in part

A model that had written none of the system extended [the promise check](../promise-check/README.md) and [the list](../docs/promise-list.md), and ran it on one crowded machine, with files in memory.
**No rule about safety broke: no trade was lost, forked, misread or shown to a stranger. This is not a whole check.** It covers four commits, none of them the last, and nothing ran at 64 dealers.

## The runs

Each had six cores, which it shared with other work. The machine's load was between 100 and 210, on 32 cores.

| Run | Commit | Seed | Dealers | Scenes | Honest trades, all saved | Broken |
|---|---|---|---|---|---|---|
| 1 | e23092e5, with the check as it was | 111362 | 16, with archives | 33 of the first 36 | 257,828 | **B15, P19, P46**, all about time |
| 2 | b58dc17a | 21 | 7 | `lose-a-site`, `cut-off-a-site-in-handover`, `replace-audit-key`, `salvage` | 8,238 | None |
| 3 | 70e0a0aa | 5507 | 7, with archives | Nine of the ten for known bugs, and `salvage` | 36,875 | **B15, P29**, by a fault of the check |
| 4 | 52f67fb9 | 5507 | 7, with archives | `lying-gateways`, `few-from-escrow`, `few-from-twins`, the archives' two, `replace-audit-key`, `salvage` | 9,360 | None |
| 5 to 8 | 52f67fb9 | 1 | 7 | The short form, four times | | None |

Deals ran through runs 1 to 4, and 16 watchers through runs 2 to 4. So no watcher has yet met the first 36 scenes.
An attempt before run 2 ended at once, because the check had not given its second office a roster.

**These were not played on a sound build:** `few-restarted`, `wipe-a-third`, `kill-the-office`, `spoil-the-office`, `kill-everything-and-the-office`, `changing-rosters`, `anchor-beside-a-dead-third`,
`kill-the-agent`, `overload`, `replace-authority` and `changing-nodes`. `kill-gateways` ran only in the short form.

## What broke

**P19, twice in run 1: a save outlived its deadline of 10 s by 11 and 15 s,** in `few-returned` and `revoked-grant`. Both calls then succeeded. The stacks of the first show over a thousand goroutines
queued at the lock of the check's own record, and 18 of them inside a call, where one receipt in 200 was verified and recorded. That is the likely cause, and it is not proven, since the record does not say which receipts were verified.
The verification now runs apart from the call. The rule and its limit are the same.

**B15 and P46, once in run 1: a required statement ended as `unavailable`,** after `few-restarted-in-handover`. Its dial to the office timed out. In that second the check recorded 99 events, against some 800 in the seconds around it,
and an inbox from the same office succeeded, so the check's own process was probably stalled. The next statement was right. A call's dial gets 3 s, whatever `office.Client.Wait` says. Nothing was changed.

**B15 and P29, in run 3: two gateways were never ready again.** They were the two that `lying-gateways` had proven to forge, and that dealers refuse from then on. Since db3f4551 a gateway says that it is not ready
while nobody acknowledges its batches, as [monitoring.md](../docs/monitoring.md) documents. So the gateways were right, and the check was out of date: it relisted them only before the market's scenes.
One cure was to excuse such gateways from being ready, which would have weakened the rule. The other, which was taken, relists them at once, as the runbook says, and still requires that every process is ready.
Its price is that later scenes no longer run beside two refused gateways. Run 4 has that change.

## What was added, and why so

- **A stranger's read.** The lead was true in part. If dealers wrongly serve a member that has no audit key, its client ends with `unconfirmed`, which the judge takes for no answer. Only the 300 reads at the end required `not_authorized`.
  Matching the error's text would have been brittle. So the regulator is granted one trade at the start, and its client keeps the key after the revocation. A stranger's read must also come to `not_authorized` before each scene.
- **Short receipts.** The load asked only for full ones, so the SDK's default was never run. One save in eight now takes the default, and then looks the full receipt up, on which the holders are counted.
- **Watches** are judged news by news, against the member's trades between two cursors. Half of the watchers never restart, so that a restart cannot hide a watch that is stuck.
- **A wrong first design.** Restarting watchers at first left after a random time of up to 20 s. Each new watch begins at the dead office and waits 10 s for it, so one of them took 73 s of the 75 to hear again in run 2.
  Those that kept their watch took 8 to 41 s. A watcher now leaves only after it has been given a trade. The two scenes of a lost site have not run since that change.
- **The audit key's rules show only what the product's own readers do.** That no other program can open such a trade rests on the unit tests of the cryptography.

In run 4 the judge noticed all 43 forgeries of the record, of which 20 are new.

Two bugs were also planted in one build of 52f67fb9, which played `changing-rosters` at 4 dealers on seed 3. Both were caught, and no other rule broke.

| The planted bug | What noticed it |
|---|---|
| Dealers serve the first eight trades to anybody | The regulator read them 15 times outside its grant, 11 of those before the first scene. One stranger's read at the end also failed to give `not_authorized` |
| The office never repeats a void that has become whole | Seven watches passed a deal's ending in silence |

The watch of a retired key in that scene is refused by the gateways, before it reaches the office. So the office's own refusal of such a watch is not checked.
