# Admitting trades while the dealers' disks stall

**The problem.** [`siege` on a disk that stalls](unsteady-tests.md#siege) left a fifth of its trades unsaved, at 200 a second ([bug 258](bugs/258-the-window-closes-on-fixed-costs.md)).

**What a log of each batch showed.** With the window held open, a batch of 10 trades took 5 s to its acks, and one of 1,023 took 9 s. It had waited up to 5 s for the two batches ahead of it.
A dealer took 2 to 10 s to write a lock. Few rounds were lost, so the engine's waits are not the cause. The delay hardly depends on the load, and the window's target ends at 4 s. So the window closed, batches shrank, and the rate fell with them.
The pipeline also shed whatever had queued for 3 s. Each refusal halves a member's own window, which then takes a round trip of 10 s to double.

**A wrong guess.** One earlier run with an open window had saved no more, and the design below was dropped for that. Runs on this disk differ a great deal. Of two with 4,096 places and 12 s in the queue, one saved every trade and the other 22,132 of 23,105.

| Option | Why or why not |
|---|---|
| A floor under the window | It [makes narrow links collapse](collapse.md). |
| [A target that grows with slow blocks](prototypes/target-for-slow-dealers.patch) | Blocks are slow in every overload of CPU too, where larger batches were slower. |
| A minute for each attempt of the SDK, in place of 15 s | With the open window it saved all, in one run. But a liar could then hold a call four times as long. |
| **Dealers say how long their writes take** | Chosen. Nothing changes while writes take under 0.25 s, so the other overloads meet the same window as before. |

**The design.** Once a trade has waited half a second, the gateway asks each dealer for its slowest recent write, twice a second at most. It takes the slowest of the quickest quorum within reach, which liars cannot raise.
Four times the excess is taken off each trade's age, and added to the wait in the queue. That ends at 20 s, or at the time in which the dealers answer 4,096 places, since full batches cannot grow. An older dealer refuses the question, and counts as quick.

| | Before | After |
|---|---|---|
| In simulated time, two runs each: median wait | 87 and 88 s | 10 and 10 s |
| The longest spell with no receipt | 18 and 19 s | 6 and 7 s |
| The backlog drained in | 356 and 394 s | 11 and 11 s |

**The bound** was first 8 s, so that a trade would fit the SDK's attempt of 15 s. That was wrong: with such disks the block alone takes that long, and a call that is sent again joins its trade. These are one simulated run each, with syncs twice as slow as above.

| The most that is allowed | Median wait | The backlog drained in |
|---|---|---|
| Nothing | 459 s | Not within 18 min |
| 8 s | 79 s | 770 s |
| **20 s** | 33 s | 33 s |
| 20 s, and attempts of 45 s | 21 s | 21 s |

**Cost.** If the disks are truly overloaded at a low rate, trades wait up to 20 s longer before any is refused, and some attempts outlast the SDK's 15 s and are sent again.

An independent tester, a model, delayed every sync of four real dealers, under the bound of 8 s. Of 16,000 trades, 13,347 were saved with syncs of 1.5 s, where e4252846 saved 622. With 2 s it was 8,998, with 2.5 s 947, and with 3.5 s 28.
Members that give up after 10 s saved no trade of 60 KB on either build, and now had four times the bytes moved.

**That did not cure `siege`.** These are all its runs with the fix, as `make test-stalling-disk` plays it, on four cores. Before the fix it saved 18,853.

| Bound | Saved of 23,105 | The handover |
|---|---|---|
| 8 s | All | 79 s |
| 8 s | 20,015 | Not within 100 s |
| 20 s | 20,389, some 5 s before the end | Not within 80 s |
| 20 s | 18,236, likewise | Not within 79 s |
| 20 s | All | 73 s |

The machine's load was about 160 after the fourth run, and 77 before the fifth, and the loop devices work on its other cores. So the rows do not compare the bounds. Only the second ran all its checks to the end.

**What was left.**

- A block takes three syncs in a row, and a handover a dozen blocks. There were up to 20 s between two.
- Trades then outlast the SDK's 15 s. One run had 30,290 such setbacks, and the next two left 1.3 GB on the disk where an open window that saved all left 0.9. We suppose that repeats at the other gateway make the difference. Longer attempts are the next thing to try.
- Strangers get `unconfirmed`, where the lab's P8 wants `not_authorized`. By reading, a dealer that has locked refuses nobody until it has that block, and waits only a moment for it. Nothing is disclosed.

## Longer attempts

One more run showed what the timeouts cost. At the end of its load, settlement had read 17,542 trades, and members had 10,732 receipts. By reading, each attempt that timed out had shunned its gateway, and with both shunned every repeat needed a token.

So an attempt to save now goes on past 15 s, for a minute at most, while it would fare no better elsewhere. That takes three things: trades usually take over a second, no other gateway is idle and in good standing, and none has gone on serving through 15 s of this one's silence. It sends nothing more, and TypeScript has the same rule.
The cost is that on a slow ledger, a liar that serves some of a busy member's trades can hold the others for a minute, unless a token pays for a hedge.

The strangers' reads became [bug 601](bugs/601-slow-disks-leave-refusals-unconfirmed.md), and the allowance's own harm [bug 603](bugs/603-one-stall-flooded-a-narrow-link.md). These are all the runs of `make test-stalling-disk` since, unchanged, on four cores that had other work too. Each saved all 23,105 trades.

| Build | Median wait and p99, s | Setbacks, `unavailable` | Verdict |
|---|---|---|---|
| 06bf5d80 | 29, 83 | 22,659 | Fails P8 |
| Longer attempts, 601, and no fading at the gateway | 17, 38 | 11,355 | Passes |
| With all of 603 | 10, 19 | 2,231 | Passes |
| The same | 8, 21 | 2,076 | Passes |
| The same | 8, 21 | 1,174 | Passes |
| The same | 9, 20 | 2,896 | Passes |
| The same | 7, 21 | 1,614 | **Fails P12** |

The changes were not measured one by one. In the last run, one dealer kept its old keys for 6.1 s beside the closing block, where 5 s are allowed. That is how [bug 106](bugs/106-erasure-waits-for-the-closing-block.md) shows, though the nodes' logs were not kept to prove it. The other runs of that build had 0.6 to 3.7 s.
**So the test still fails now and then.** To erase sooner could leave nobody able to decide the closing block again.
