# What new testers found in the fixes of 0.4.1

Every developer and tester here was a model, and all verdicts are model-labelled.

## The problem

Over a hundred bugs of 0.4.0 had a script that showed them on real processes. Each fix was done once its script and the script's control passed. The question was how much that shows.
So each family of fixes went to a tester that had written none of it, and that read the change and then tried second cases on real processes, mostly with four dealers.

## What they found

| Family | Finds | The worst |
|---|---|---|
| Salvage, and a new ledger | 6 | Old books dropped any trade that `--without` named, where 0.4.0 had refused. |
| Nodes and archives | 3 | A config from before a move took the only copy of history. |
| The office's tables and backup | 6, and then 2 in the second fixes | A database that went back at the same position billed a void deal. |
| Meter readings | 7, and then 2 | Thirteen sound files were refused. The fix for that let `Delivered/kWh` pass for a price. |
| An offer's fate | 5 | Two acceptances with no key were both told that they were the first. |
| The agent's limits | 8 | An offer that failed in an outage took the command's open offer out of the count. |
| Cursors, watches and strangers | 8 | A bound on strangers' connections closed those of a true caller. |
| A deal's standing | 3 | A recovered adjustment was never told at another office. |
| A replaced key, and a moved office | 2 | A watch stayed with a stale office that had left the list. |

**No family was whole after its first fix,** though all of its scripts passed. Most finds were second cases of the same cause. Several were new, and the fix had made them.

- **A guard that refuses is the likeliest fix to do harm.** Three of them refused honest use: titles of readings, a burst of connections, and a readmitted member. Each had been tested only on what it should refuse.
- **Deleting a patch loses whatever else it covered.** The agent compared the text of `office.toml` for one reason, and that had also moved its watch in every outage.
- **Rules that judge text by a pattern did not converge.** Each narrowing for a false refusal opened a wrong bill. The readings have now had two testers, and a third would probably find more.
- **A cure that is put in each caller is missed by the next caller.** A file that was added to the outbox in the same hour lacked root's change of rights.

## What the fixes cost

Testers timed 0.4.0 and the fixed build in turn, three times each, on three or four cores of a crowded machine, with four dealers.

| What | 0.4.0 | With the fixes |
|---|---|---|
| An offer at the agent, the median of 30, in ms | 4.4, 4.1, 4.0 | 99.9, 99.5, 99.4 |
| A whole deal through two agents, in ms | 100.0, 99.9, 100.3 | 200.4, 199.9, 200.1 |
| Offers a second at one agent, 64 at once | 653, 527, 676 | 262, 277, 227 |
| An office takes in 100,000 sales on SQLite, in s | 2.91, 2.75, 2.62 | 2.83, 3.04, 3.12 |
| The same on PostgreSQL | 2.73, 2.34, 2.53 | 2.47, 2.62, 2.87 |
| Their statement on SQLite, in ms | 404, 348, 310 | 659, 565, 565 |
| The same on PostgreSQL | 274, 267, 312 | 507, 498, 502 |

The first three are [the pledge](an-offers-fate.md#an-offer-after-a-lost-disk), which waits for one block. Deals by the command and the SDKs save none, and were not timed again. The statement probably pays for its check of stale shares.

## A recorded load

One tester ran an earlier tester's recorder and checker on five new seeds, with 362 faults and about 14,400 trades. No rule on final answers, fates, limits or one trade for a key broke. Four others did:

- A closing beside too few dealers, five times, which is bug 890.
- The checker's rule against false refusals, 22 times, all by the new refusals of readings that meet no deal and of stale shares. Nobody checked that each was deserved.
- A queued acceptance whose fate was unknown left the outbox, 26 times. That is bug 1658, and the load was not run again after its fix.
- A page lacked a trade three times, apparently because the recorder's watch dropped the field `returned`. With that mended, the last two seeds had none.

## What the whole suite then found

Each developer had run only the tests that seemed to bear on its change. The first whole run failed in eight tests.

- Four were regressions that older tests caught, and the product was mended: two guards that refused too much (bugs 1527 and 1720), and two repeats after an upgrade that saved a trade. One of those was a fix, which is undone (bug 1656).
- A new test of strangers showed a race in Huma, which fills its cache of `/openapi.json` with no lock. The agent now encodes that itself. Another new test hung, since an empty write to a pipe holds a mutex, on which simulated time stands still. Three files began simulated time without package `bubble`.
- `TestACrowdedOutMemberSendsOneTradeForAll` failed once, in code that had not changed. One of its trades gives up on purpose. If it does so in the middle of an attempt, the window keeps that place for a new call for one `Patience`, which the test had set to its whole deadline. A tester forced that timing in a copy, and got the same failure. The trade that gives up now has a test of its own, and both keep their assertions.
- In a later run, a new helper of the tests of offers failed once. It gave an acceptance up to 2 s, and a late one waited a whole minute for a block that the tests' ledger seals only when told to. It now seals that block, and tries again with a longer offer.
- The second whole run failed in a test of TypeScript's watch. On a starved machine a burst outlasted its 250 ms, so the watch pinged before it would call itself current (bug 1703), and the tests' scripted office answered no ping. With the time of a burst set to zero in a built copy, the test never finished. The scripted office now answers pings, as a real one does. When a client gains a question, look at every fake that has to answer it.
- In the same run, `TestNoSecretOutlastsAHandoverOrAnEscrow` reported the keys of the sitting committee as left behind. Its inventory reads the nodes' files every 100 ms, and its last reading was from when those keys were only offered. With the background readings kept from updating a record, a copy failed with the same list. The test now reads the files once more before it decides what should be gone, and that copy passes.
