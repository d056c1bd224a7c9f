# Verdicts on old rows and leads about ordering and admission

| Row or lead | Verdict |
|---|---|
| `siege` on a disk that stalls | Fixed in part: [258](bugs/258-the-window-closes-on-fixed-costs.md), with [what is left](slow-disks.md). Bug 100 has a patch that is not in. Bugs 239 and 254 were read, and not tried again. |
| A wiped dealer never votes beside f dead | Open as 207. A cure was built, and forked: [the halt is the choice](a-dealer-that-returns.md). |
| Votes are not relayed | Fixed but for restarts: [470](bugs/470-votes-were-not-relayed.md). |
| The lost scenarios of misleading links, and the count of open files | Restored, and they pass: `TestMisleadingLinksStallNothing`, `TestNothingLeaks`. |
| A busy committee of 64, and a busy one beside lockers | Restored, and both fail: [202](bugs/202-limits-that-cometbft-met.md). No new cure was tried. |
| Liars that come and go gain no wait | Restored word for word, and it passes. With two honest timeouts two liars still gain, as its heir says. |
| An overload refuses under 2,000 members | Restored, and it fails: [473](bugs/473-an-overload-refuses-quiet-members.md). |
| A destroyed slot of the signing record looks torn | It does, and no vote is lost, since the watermark has that record: `TestADestroyedSlotThatLooksTornLosesNoVote`. |
| A liar backdates a receipt | Fixed: [471](bugs/471-a-liar-backdated-receipts.md). |
| A block dated a year ahead takes two years to wear off | Left as [a limit](late-and-early.md), and not tried. It takes wrong clocks or lies at over half of the seats, and expiries rest on a time that never runs back. |
| A liar puts off an idle ledger's draw | Fixed: [472](bugs/472-a-liar-put-off-an-idle-ledgers-draw.md). |
| Saving resumed 20 s after a partition | Open as [239](bugs/239-a-late-winner-waits-for-many-syncs.md), which traces it. |
| What was left of bugs 103 and 154 | Not reproduced. Their scenarios and `TestWrongClocksStallNothing` hold their limits on seeds 1 to 8 of the simulator. |
| What was left of bug 198 | Fixed: [474](bugs/474-a-second-partition-ends-in-a-long-turn.md). |
| What was left of bug 199: 19 s beside a slow dealer | Open as part of 202. Not tried. |
| What was left of bugs 203 and 215 | Not tried. Both come from reading, and cost turns, not progress. |
| Restarted dealers forget a forging gateway | Fixed: [262](bugs/262-a-restart-forgets-a-forging-gateway.md). |
| A certificate outlives its batch; a node is `stocked` too soon; a wiped ex-dealer keeps its twin | Fixed before, as 270, 272 and 364. Not run again. |
| A read-only volume blames another process; a disk of size 0 is full; a node replays with no warning | By reading, all three are mended. Not run. |
| The key's volume has no reserve or warning; a read-only node keeps a lapsed attempt's keys; `settle` ends `unavailable` with two pools left | Not tried. By reading, the first two still hold. |
