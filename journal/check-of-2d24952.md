# The check of 2d24952, at 64 dealers

A model that had written none of that commit ran [the promise check](../promise-check/README.md) with 128 nodes, `-archive`, 50 trades a second, and files on a disk.
It played 20 of the 57 scenes, 19 of which [the last check](check-of-06bf5d8.md) had left out at this size. It changed nothing in the check.

**Two runs of three broke promises: nine of the 54 that were looked at. All 203,247 honest trades were saved, with no fork, leak or wrong trade.**

## The runs

They ran one after another on ten cores of a virtual machine, whose other 22 ran other tests on the same disk. **Those cores were too few:** they were 90 to 94% taken in the median. A sync took under 2 ms in the median, and 800 ms at worst. The seeds came from the clock.

| Seed | Scenes | Minutes | Honest trades, all saved | Broken |
|---|---|---|---|---|
| 1799522610 | `replaced-key`, `lying-gateways`, `lying-handovers`, `archives-away`, `spoil-archives`, the step `relist-gateways`, `kill-everything-and-the-office`, `changing-rosters`, `anchor-beside-a-dead-third`, `overload` | 31 | 106,623 | **B11, B13, B14, B15, P13, P17, P31, P49, P56** |
| 1799524468 | `overload`, `replace-authority`, `changing-nodes` | 18 | 71,123 | **P49** |
| 1799525545 | `few-returned`, `revoked-grant`, `long-absence`, and in a handover `churn`, `few-left`, `roll-back-a-third`, `wipe-a-third`, `kill-everything-and-spoil-a-third`, `split` | 12 | 25,501 | None |

The second run was set up before the first had a verdict, in the belief that the first would not reach `overload`. The first left out two scenes for lack of time, and the third three.
The judge noticed all 22 forgeries of the first two records, and the 16 that the third, with no market, had events for.

## What broke

| Promises | Scene | What was seen | Whose fault |
|---|---|---|---|
| B13, B15, P17 | `changing-rosters` | Five saves reached their deadline while the client fetched a new roster, and ended as `stale_roster` | The system's: [bug 687](bugs/687-a-timeout-was-called-a-stale-roster.md), since fixed |
| B11, B14, P13, P31 | `lying-handovers` | One required save of 32 got no receipt in 30 s, beside parrots. It was saved later, and the handover ended | Probably the machine's. 42 parrots send up to 21,000 notes a second, and syncs took 70 to 800 ms just then. By reading, a stale note costs a hash and a decoding. No profile was taken |
| P56 | Both of the archives | In all 29 windows of 10 s, over 1% of the trades took over 2 s | Probably the machine's. Saves were as slow in the scenes before and after, so this run cannot say whether an archive delays one |
| P49 | `overload`, twice | 61% and 77% of the capacity were saved, where 80% is required | Not settled here. [The next check](check-of-2cf393d.md#what-broke) points to the system |

Trades saved in the 20 crawling seconds of each phase of `overload`:

| Seed | 10 in flight | 20 | 40 | 80 | Overload |
|---|---|---|---|---|---|
| 1799522610 | 1,269 | 2,926 | 2,487 | 3,853 | 2,333 |
| 1799524468 | 2,038 | 647 | 3,487 | 6,613 | 5,120 |

One setting gave both 647 and 2,926. Two blocks made over two thirds of each best figure, and the pauses were so late that a phase took 24 to 29 s. So at this size, on these cores, the scene cannot resolve a fall of 20%.
That does not show the system to be right, and the rule was left as it is. The backlog always cleared in time, and saving never stopped for 10 s of crawling.

## What no rule judges

- **Two nodes blamed a disk that nothing had damaged.** That led to bugs [717](bugs/717-a-check-unlisted-a-record-that-was-being-written.md) and [718](bugs/718-swept-key-shares-were-called-damaged.md). A record should keep the folder of such a node, and does not.
- **Ordering stalls while 42 nodes catch up on the same cores.** No new receipt came for 26 s in `changing-rosters`, 30 s after `anchor-beside-a-dead-third`, 33 s after `overload` and 45 s in `changing-nodes`. There, and after `replace-authority`, one height took 70 to 90 s and over 15 rounds, while the returning nodes fetched 250 blocks or more. In the second case the host also took a quarter of the cores' time. [An earlier check](check-of-daceb98.md#stalls-that-no-rule-judges) saw up to 28 s.

On ten cores a scene took 65 s on average without the market, and 200 s with it.
