# The check of 06bf5d8, on one machine

A model that had written none of that commit ran [the promise check](../promise-check/README.md) with `-archive`, and with files on a disk.
**Both large runs broke a promise. All 526,949 honest trades were saved, with no fork or wrong answer.** The same model then fixed the three bugs that it had found.

| Bug | Broke | Where |
|---|---|---|
| [652](bugs/652-an-archived-forgery-cannot-be-heard.md): dealers disagreed on a forging gateway, and some were not ready until the load stopped | B15, P29, P51 | `few-from-twins`, at 64 dealers |
| [651](bugs/651-status-did-not-say-unknown.md): `status` failed without the word `unknown` | P44 | `changing-nodes`, at 16 dealers |
| [650](bugs/650-a-decayed-file-is-called-a-loss-everywhere.md): nodes warned of lost trades that were whole | No rule | The logs of `spoil-archives`, at 16 dealers |

## The runs

They had twelve cores of a virtual machine, whose other twenty ran other tests on the same disk. The host took up to half of those cores' time, and 2% in the median. A sync took 1 ms in the median, and 300 ms at worst. The seeds came from the clock.

| Seed | Dealers, nodes | Trades a second | Scenes | Minutes | Honest trades, all saved | Verdict |
|---|---|---|---|---|---|---|
| 1799507666, twice | 16 | | None | | | Exit 2. The check left its modules' sums behind, so its build needed a network |
| 1799507666 | 16, 32 | 200 | All 57, on one ledger | 54 | 467,580 | **P44 broken.** 56 promises held |
| 1799510591 | 64, 128 | 50 | 7 of its 15 | 24 | 59,369 | **B15, P29 and P51 broken,** after which it played no scene. 45 held |
| 1799508340 | 4, 4 | 15 | `lying-gateways`, `changing-rosters` | 2 | 2,025 | Held |
| 1799509650 | 4, 8 | 15 | `lying-gateways`, both `few-from-…`, the agent | 3 | 3,022 | **B7 and P7 broken,** by a mistake in a new step of the check |

The two small runs tried out changes to the check, in memory and without archives, beside the run at 16. The judge noticed all 22 forgeries of each record, but for one that the smallest had no event for.

**At 64 dealers, 50 scenes were not played on this commit,** for lack of time. The seven were `winner-cut-off`, `liars-and-a-crash`, `refresh-beside-liars`, `lying-gateways`, `wipes-in-a-row` and both `few-from-…`.
No rule looks at B5, B18, P10, P14, P20 to P23, P27, P28, P30, P34 to P36, P38, P42, P43, P48 or P52.

## The longest times with no receipt

They leave out the time for which a fault took the quorum away.

| Dealers | Scene | Seconds | Cause |
|---|---|---|---|
| 64 | `few-from-twins`, `few-from-escrow` | 17.4, 13.5 | 106 nodes started on twelve cores. The last had opened its history after 18 and 11 s |
| 64 | `liars-and-a-crash` | 11.4 | Every process started |
| 64 | `lying-gateways` | 7.7 | It began at a closing block. The new dealers took 4 s until all voted, while all 128 nodes dropped volumes, and the cores were over 89% busy |
| 64 | `wipes-in-a-row` | 6.4 | 42 nodes joined from snapshots |
| 64 | The other two | 3.3 or less | |
| 16 | `revoked-grant`, `look-back` | 25.9, 10.8 | No gateway could reach a quorum, or the load rested |
| 16 | `liars-and-a-crash`, `kill-everything-and-the-office` | 6.6, 6.4 | Every process started |
| 16 | All others | 4.6 or less | |

No profile was taken, so each cause is what the logs show at that time. Most scenes in which [the last check](check-of-daceb98.md#stalls-that-no-rule-judges) met stalls were not played at 64.

## Archives

P56's new rule held at 16 dealers: none of 45,000 trades took over 2 s. The slowest took 1.9 s, just after the archives returned. All 32 nodes then surveyed their archives and dropped volumes at once, and the cores went from half busy to full for seven seconds.
That would explain why the rule broke in two earlier runs on four busy cores, but those runs were not repeated.

After `spoil-archives` the last node was ready in 104 s of the 180 allowed. The last check had 5.3 s, on a ledger that was 43 s old. This one had 269 volumes, each with a flipped bit in every file, and the nodes found those a few at a time. **A larger ledger would break that limit.**

In `spoil-the-office` the emptied office gave its first answers after 54 and 59 s.

## What changed in the check

The run at 16 had none of these. That at 64 had all but the last. Another model read them, and found no rule weaker.

- **`lying-gateways` had proved little.** Only a forged batch of 16 KiB convicts, and at 16 dealers none was that large. So bug 262's case was not played there. The scene now saves large trades until both liars are convicted, which is how it found 652. That lie comes last, since dealers take no batch afterwards.
- **Convicted gateways stay refused,** so a later scene that takes the third away would leave members none. The step `relist-gateways` first gives them new keys, as the runbook says. Its first form killed the third gateway at once, and a member that had not yet heard of the new keys could not read. The guide says to hand out the roster, and now the step does. That form has not been played.
- **P49's capacity was too low.** With ten trades in flight for each member the crawling cluster saved 3,826, and under overload 10,901. So the rule would have passed a fall of 72%. The capacity is now the best of 10, 20, 40 and 80 in flight. The old phases come first and are unchanged. **The scene has not been played in this form.**
- It prints each scene's longest time with no receipt.
- It judges eight forgeries at once, which no run here did. One after another, they took eight minutes at 16 dealers.

## What a whole check takes

At 16 dealers the scenes took 40 minutes on eight busy cores, with 8 GB of memory and about 15 GB of disk. At 64 a scene took 100 s on average, on ten cores and with 24 GB.
So 32 cores should play both sizes in about 65 minutes, if the scenes at 64 are divided among three runs of twelve cores or more. That is an estimate. P56 needs spare CPU.
