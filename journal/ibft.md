# Replacing CometBFT with IBFT

## The problem

CometBFT's state machine was wrapped in about twenty rules of ours ([liveness](liveness.md)). A block cost about 8,000 messages, and each dealer nine syncs. Bugs 49, 103, 154 and 180 were all its timeouts, and each attempt to mend one made another worse.

Two studies by models chose IBFT, with the votes collected by the proposer, and designed the upgrade. They rejected Simplex, where some blocks become final only through a descendant, and the chained protocols, which build on unsealed parents.
Receipts, attestation and closing blocks need each block sealed before the next. They found no usable Go library. Those options were not built.

[The specification](../docs/spec/ordering.md) has the result, [ibft-waits](ibft-waits.md) the rules for waiting, and [ibft-attack](ibft-attack.md) the attempt to break it.

## One block

`BenchmarkCommittee` runs 64 engines in one process, over TLS, with blocks of 20 KB and files in memory. These are two runs of each, on ten cores of a busy machine. The old benchmark had no watermark, which favours it.

| | CometBFT, at 8315baf | IBFT, votes to all | IBFT, collected votes |
|---|---|---|---|
| CPU for a block, ms | 597, 552 | 442, 392 | **118, 110** |
| Messages | 8,207, 8,226 | 8,282, 8,211 | **307, 306** |

So the new rules alone save about a quarter of the CPU, and collecting the votes saves three quarters of the rest. Beside 21 dead seats a block takes 133 and 116 ms, and about 1,000 messages, since wishes go to all.
A dealer makes three syncs, two of them at once.

## Whole nodes

The commit "Run both ordering engines side by side, to compare them" has all three, chosen by `SEALED_ORDERING`. Each cell is one run of `sealed-lab run --no-taps`: the median wait, and the p99 of the worst 10 s, in seconds. Every trade was saved, and no check failed.
The round trip is the fault `slow`, with 20 ms on every process.

| Workload, trades a second | Dealers, cores | CometBFT | Votes to all | Collected |
|---|---|---|---|---|
| `short_peak`, 1,000 | 64, 10 shared | 1.34, 4.18 | | **0.18, 0.35** |
| `lockers`, 1,000 | 64, 10 shared | 1.57, 6.59 | | **0.50, 2.96** |
| `short_peak`, 200 | 22, 24 shared | 0.11, 0.21 | 0.09, 0.20 | **0.09, 0.18** |
| The same, with a round trip of 40 ms | 22, 24 shared | **0.34**, 0.76 | 0.37, **0.72** | 0.39, 0.87 |
| `peak`, 2,000 | 64, 16 | 10.1, 13.1 | **0.68, 4.2** | 4.4, 7.6 |
| The same, with a round trip of 40 ms | 64, 16 | 3.0, 26.0 | **1.1, 9.5** | 2.3, 14.4 |
| `lockers`, 2,000 | 64, 16 | 5.1, 9.6 | | **2.8, 7.8** |
| `dead_third`, 2,000 | 64, 16 | 3.9, **11.2** | | **1.1**, 13.1 |
| `blackout`, 1,000 | 64, 16 | 1.5, 29.8 | | **0.76, 27.5** |

Read these with care. Others' load rose during the first two rows, and CometBFT ran second in each. The last five ran two at a time, on the halves of a slower machine that had no other work. **I guessed its capacity wrongly, and it was saturated,** so they compare overloads.
There the dealers used 9 to 18% less CPU with collected votes than with CometBFT.

The new engine has the lower median in every row but the unloaded round trip, so CometBFT was deleted. That took 99 lines from `go.mod`.

**Votes to all won both saturated runs, and I do not know why.** They ran ten minutes after their rivals, and their dealers used about as much CPU, or more. Two hops fewer may matter when every hop waits for a core. Collected votes were kept for their CPU, and because both sides win a row without overload.
On distant sites they cost a round trip. Dealers with a machine each have not been compared, and that would be the way to settle it.

## The traps of the first study

| Trap | Answer |
|---|---|
| Old ledgers | The old engine's rounds are earlier rounds of the same height. See below. |
| A gateway makes one dealer's work overdue | No rule looks at the age of work. |
| A broken link | Nothing is relayed, and the specification states the limit. |
| The record must tell decay from a torn write | It keeps the two slots and their witnesses. A lock's proof is synced before any copy names it, which is the third sync. With two, one power cut could bind most dealers to a block that nobody has. |
| Limits on catching up frame honest proposers | Early messages of any height are kept, and the limits begin afresh at each height. |
| Reports and verdicts carry blocks | They carry none. A block is fetched from two signers at a time. |
| One dealer alone holds a seal, and no evidence is kept | Hidden seals were possible before, and their tests were ported. Proposals are signed, and proposers compare votes, so proofs keep their format. Fewer dealers see them. |
| Repeated dates backdate receipts | No date is repeated. A proposer whose date too many doubt gives up its turn. |
| Simulators miss what whole nodes show | The simulator encodes its records and messages, and the lab's search runs the real driver. |

## The upgrade

The old build takes an unknown format for damage, and writes over it. So the fence is a change of owner, in the folder and in the watermark. An imported record stands in the round *after* the last one signed.
The study stayed in that round, where a dealer that had precommitted no block could then commit, which is a provable double vote. The model's bug `SAME_ROUND` shows it.

The owner file is fenced before any other change, but the watermark only when it is opened, after the history and the secrets. Nothing is signed in between.
A hidden old seal is tested on the engines' own files, and not in whole nodes at a closing block or a revocation. `make test-old-build` kills a real old cluster at a random moment of a handover.

## What was checked

- Spin finds a fault with each of 11 rules taken out, and none in five configurations of 0.9 to 3.9 million states. That takes 80 s. Four rounds first ran out of 11 GB. They have 74 million states, and 1.8 million once the model stops telling apart who signed.
- 10,000 new seeds of chaos gave no fork or halt, through 515,126 crashes. The longest wait afterwards was 8.6 s. Nor did 10,000 others after the fixes of the attack, through 516,916 crashes.
- Every planted flaw is caught. Four safety flaws at first were not, by the 15 seeds that `make test` runs, and now have tests of their own.
- Three minutes each of `make search` and `make storms` found nothing, in 104 and 60 trials. The search still finds a planted fork, a withheld manifest and an old folder that signs twice. Its other planted bugs were not run.

These were run again on [the second design of the waits](ibft-waits.md#the-second-design), at 8f8c36c9, on a crowded machine.

- The bugs' scenarios resume within 4.2 s, and bug 180's at 64 seats within 7.3 s. Beside 21 adaptive liars the worst p99 over an epoch is 1.2 s, and the longest hold 5.3 s.
- 10,000 seeds from 47000001 gave no fork or halt, through 532,210 crashes. Spin's results are unchanged, as are the voting rules.
- Half an hour each of `make search` and `make storms`, with one worker that got about 17 minutes of CPU, found nothing in 318 and 147 trials.
- All 39 planted flaws of ordering are caught. Two of the new ones were not at first, and their tests were made stricter.
- The search found its planted fork and lost trade. It had not found the withheld manifest when its ten minutes ran out, after some four on that bug. The other five were not run.
- A block took 110 and 147 ms of CPU. With every sync at 3 s, seven nodes saved a trade in 12 s.
