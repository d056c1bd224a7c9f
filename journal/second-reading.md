# A second reading of late changes

Only their authors had seen [the new arithmetic](one-trade.md), [the bulk catch-up](bulk-catch-up.md), [the cheaper index](standby-cpu.md), and the fixes that the testers of
the engine and of [escrow](testing-escrow.md) had made themselves. A model that wrote none of them read them, and tried narrow tests on a shared machine. It found no wrong answer, loss, leak or halt.

## What was run

| Suspicion | Attempt | Result |
|---|---|---|
| Limbs overflow when a point passes between the lanes and the library, or overwrites its operand | `TestChainsOfOperationsMatchTheReference`, with edge scalars, the identity and shifted representatives: 100,000 steps with IFMA and 30,000 with AVX2 | All match the reference |
| A lone check, or one by parts, judges an odd signature otherwise | ZIP-215's cases now go through `VerifyEach` too: at every size with IFMA, and one size each with AVX2 | The same verdicts |
| Processors disagree | `TestEveryPath`: IFMA, AVX2, pure Go and 386 | Passes |
| The index of 8315baf is misread or spoilt | That build's own code indexed 25,000 IDs, in each of six patterns of births. This build added 40,000, and was closed and opened straight after each run of tables. Each time, 70,000 IDs were looked up | Every position is right, and no absent ID is found. The stored ledger opens whole too |
| [Bug 203's fix](bugs/203-a-lock-whose-block-nobody-had.md) fetches the blocks of unchecked locks, and each answer restarts the search | One proposer among 64 seats, of which 21 forge a lock each and deliver its block at once | It proposes the right block within 57 ms, and asks 4 honest seats in place of 3 |

The last attempt also showed the cost that bug 203 admits. With 21 silent liars placed first in its ranking, the proposer asked no honest seat in the 220 ms of the least wait.
How many turns that costs a whole committee was not measured. The last two tests were not kept.

## What was only read

- **Reduction.** A product's high part times δ is below 2^378, and 22 coefficients at 64 give under 2^379, so one correction is enough. No branch or index in the new source depends on a secret. Nothing was timed.
- **Bugs 199 to 201.** A fetched run ends at a closing block, so its last block is the only one whose seal needs passing on. A search is remembered by batch and not by cover, which is safe: after one success, each seat has signed or is covered.
- **Bug 203.** The fetch of a seal's block begins with no locked seats, so a lock's block cannot be stored under another's seal.
- **Bundles.** Each column is checked as a single one is, and whatever a bundle fails to bring is then sought singly. A lying dealer can now hold each of its standbys' bundles for 4 s, but not once the standby is drawn.
- **The debt and the summons.** A heeded write-off gives up no column, and another seat's summons is one hint for each sender.

## Changes to tests

| Change | Verdict |
|---|---|
| Eight cores for each scene of `tools/collapse.py`, in place of four | Accepted, but it is a change of conditions that followed failures. Clients that are 40 s late overload nothing, and `fivefold` still failed on eight until the gateway was mended. Outside `cpu` the servers gain the cores too, so figures from four and eight do not compare. The judge prints lateness and does not judge it. The scenes were not run again for this check |
| A longer wait for the clients to warm up | As strict. It ends before the scene's first second |
| The judge of promises skips a read of a trade with no receipt | As strict. It crashed there, an honest trade without a receipt still fails the run, and a required read is still judged |
| `TestRawSplitsAndShares` has no hedges | As strict, since `SaveSplit` never hedges. The suspected cause fits: a patience of 2 ms brought the same failure 3 times at `-count 100`, and an ample one none at `-count 300` |
| `few-from-twins` holds back the round that recovery calls | Stricter, since a round would deal new shares before the reads |
| `TestReadsYieldToTradesOnlyUnderOverload` | Stricter: the same 25 s, four times the samples, and a lower bound |
| `TestGarbageIsCappedInBytes` names a gateway of 4 GiB | The same bounds there. Larger gateways may keep more by design, which a new test pins |
| The agent's test drops `Unanchored` | As strict, since the agent now refuses what it flagged |
| The test of set-up's durability also watches package `plain` | As strict: the same demand, through a second hook of the same kind |
| More edge scalars, a `Share` for `Book`, `Resealed` in the rival rule, and plants that follow their code | Nothing is loosened |
