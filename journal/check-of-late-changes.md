# Attacks on the fixes and rules that followed the first checks of version 2

A model that had written none of the system ran the fixes that had only been read, and attacked each change after e425284 as it landed. It lost no trade, and got no wrong answer.
It had eight cores of a crowded machine, with files in memory.

## What failed

| Change | Attack | Result |
|---|---|---|
| The fix of bug 222 | A copy that opens and then hangs | It hid a good copy ([238](bugs/238-a-copy-that-hung-hid-a-good-one.md)). The tester fixed that itself, and nobody else has checked the fix |
| Archives | Storms on new seeds | A node with both copies of its base damaged did not start ([250](bugs/250-decayed-base-stopped-a-node.md)) |
| Benched proposers | A busy spell, with a third of the seats far away | The p99 rose by up to 3.6 times ([249](bugs/249-distant-seats-stayed-benched.md)). The rule was mended, and later taken out |
| A quiet gateway's burst | One uneven tick, ten minutes before an overload | In the window's model the worst delay was 4.3 and 4.9 s, in place of 2.2 and 1.9. The best tick now fades |
| One detour | Liars plead overload, and then give false receipts | Eleven held a member for all of five minutes. That was mended |
| Refills in runs | True blocks with no manifests, by reading | Each manifest would have cost a round trip. That was mended |

Three of these had one form: a rule kept a judgement, and removed the occasion on which that would have been revised.

## What is left

- A member with no tokens and a timeout of 5 s saved nothing in five minutes, beside two gateways that hang and an honest one that takes 1.5 s. That is older than the detour, and P32 does not allow it. It is among [the limits](../docs/limits.md), and has no test.
- Of 1,500 random scripts for gateways that lie and never hang, eight held a member for longer than 15 s and 6 s for each liar. One was over twice that: 74 s, with two liars.
- By reading, a liar can hold a walk by pages for 24 s if the member has no token, and [a long row of liars can void a draw](after-a-handover.md).

## The older fixes, on real processes

These had four dealers, eight nodes with an archive each, and volumes of four trades, at e425284 and again at a422aba. After 216 to 219, the node's order was compared with the receipts, and all 56 trades were read from it and one other dealer alone.

| Bug | Fault | What the node did |
|---|---|---|
| 216 | Its base from before a drop, with the later index | It gave the right order, and served every trade |
| 217 | Sixty false copies beside each file | The same |
| 218 | A second archive that cannot be written | It counted every volume as unlisted. Once both gauges were 0, the new archive had every file |
| 219 | A pool mate's history, an empty archive and no mark | It reported missing columns until it had refilled. With its own mark level it reported only lost volumes |
| 220 | The catalogue of another size of volume, both ways | It refused to start. Since bug 250, one that is too short has it set its history aside, by reading |
| 225 | A bare mount point | It dropped nothing, and said why |

Bugs 214, 215 and 221 to 223 were not played on real processes. The tests of 214, 215, 223, 224 and 225 each failed with its fix taken out, so the label that 225 added to the rig has not weakened the test of 224.

Two tests are new. `TestAWipedDealerJoinsBesideAThirdThatVouchForOneFalseSnapshot` fails if one offer fewer will do. `TestATwinProposesAfterItsNodeHasDroppedVolumes` fails if the twin has no archives.
The simulator had never given it any, so earlier searches with `-archives` ran no second twin after a drop.

## Every run

The promise check had 7 dealers, 14 nodes, archives and 60 trades a second. Together these runs played 40 of the 57 scenes. Each held, and its judge noticed all 22 forgeries.

| Seed | Product | Scenes | Honest trades, all saved |
|---|---|---|---|
| 1799431559 | e425284 | 10 | 19,108 |
| 1799431961 | 69af7f7 | 15 | 46,098 |
| 1799432499 | a422aba | 8 | 17,339 |
| 1799433718 | d9ac5ce | 13 | 35,819 |
| 1799434118 | 8fc934a | 11 | 36,720 |
| 1799434544 | 8db194a | 6 | 24,185 |

| Search | Product | Seeds from | Trials | Failures |
|---|---|---|---|---|
| Liars, with archives | cc08dda | 722899000000 | 46 | None |
| Storms, with archives | cc08dda | 536682000000 | 41 | Five, all bug 250 |
| Liars | 8fc934a | 684989000000 | 88 | None |
| Storms, with archives | 8fc934a | 530783000000 | 97 | None |

A handover's notes are paced only on a large or busy ledger, which those searches never have. So 18 handovers ran at 25 seats in simulated time, with the eight lowest pools dead, or lying as `censor`, `spoiler`, `dripper` or `deserter`. The last six had the window of offers. None left an honest winner in escrow.

## Changed tests

Every test that was changed or deleted after e425284 was compared with its heir. All are as strict, but for three of the fan-out's, which were loosened on the day that they were written, to pay for the window of offers. That window [was later taken out](after-a-handover.md#keying), and they have their limits back.
`TestSlowBlocksCauseNoFloodOfHandshakes` allowed 1,638 links in place of 640, and seven blocks in place of one and a second. `TestCensorsDelayOffersLittleLongerThanTheirTurns` allowed six blocks more. One case of `TestWhenANoteGoesToEveryDealer` let 60 turns pass between copies, in place of 30.
