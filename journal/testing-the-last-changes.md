# Testing the last changes

An independent tester, a model that wrote none of them, read the commits from 5ec85734 to 70ed7ab0 that change the system, and aimed faults at them. All runs were on three cores, with 4 to 8 dealers.
They say nothing about speed, or about 64 seats.

## What broke

Both bugs were in the agent's new count of a member's other deals, and both were first seen by reading.

- [1420](bugs/1420-the-agent-believed-an-offices-list.md): one false line from an office crashed the agent, let an offer pass every limit, or blocked deals for good.
- [1421](bugs/1421-an-old-outage-let-a-deal-pass-the-limit.md): an outage that was over still let a deal pass the limit.

## What held on real processes

Each was run once, and the lab's runs waived their limits on time.

| Aim | Run | Result |
|---|---|---|
| Suppliers, and trades that are opened together | 8 dealers at four sites, with deals of 300 to 60,000 bytes in bursts, beside cheaters. A site was cut off for 25 s. A forger and a handover followed its return. | 8,400 of 8,400 were saved and heard, with no violation. The disks and secrecy were checked too. |
| Suppliers beside an earlier release | 7 pools of three began on d4cfc1f8. One pool missed 600 trades: as the new release among old dealers, as the old among new, and as the new among new. Two handovers and the rest of the upgrade followed. | Each pool was whole in 3 s. It rebuilt columns only among old dealers. With three dealers left, both releases settled all 2,200 trades byte for byte. |
| A pool that makes way | The backlog that begins a spell was lowered to 100 trades, its gap to 10 s, and the floor to 64 KiB. A site returned beside two drippers and a handover, and three standbys were wiped. The race detector was on. | Added log lines showed that both rules acted. 900 of 900 were saved, with no violation and no race. |
| The same, as it is built | A site returned about 85,000 trades behind, beside two boasters and a handover. | 154,774 of 154,774 were saved. That backlog may have been too small to begin a spell. |
| The office's stages and checkpoints | Four offices took 38,000 deals, which is two checkpoints each. Each site in turn was cut off, killed or paused. Two gateways certified junk roots during the cut. | Every office's tables and statements were right, and SQLite found all four files whole. |
| The new arithmetic | 30,011 scalars, among them each power of two, its neighbours and its negative, went through `MulTwice` and three fixed bases. | All equalled the library's, with IFMA and with AVX2. |

## What was only read

| Suspicion | Why it is none |
|---|---|
| A reused buffer of a large answer changes under its reader. | It goes back only after the decoder has returned, and a call that was abandoned gives nothing back. |
| An answer that is decrypted in place is needed again. | Each is opened once, and the relay keeps no copy. |
| One trade of a wrong size shifts the rows of those that are encoded with it. | `redo` drops it before they are laid end to end. |
| `lookUpIFMA` shows a secret by its timing, or spoils a register. | It reads the whole table whatever the index, and its two spare registers hold no constant. |
| A checkpoint from a reader's connection is not synced. | That connection has SQLite's default, which is a full sync. No power was cut. |
| A refused acceptance makes a watch call the true one a repeat. | A refusal clears the trade's kind. |
| The move of the gateways' choice altered a rule. | Its removed and added lines were compared with the new names taken out. The renaming had spoilt only two comments. |

The changes to the beat, to salvage, to meters' readings and to the TypeScript client were read, and no fault was aimed at them alone.

Two things were left. A standby knows of a draw only from the blocks that it has applied, so a spell can hold back a winner that is far behind, for up to 8 s. And a false office can make an agent store a very long list. [The limits](../docs/limits.md) name both.

## The tests that changed

No Go test function of 5ec85734 is gone. Most changes are new names for the same calls.

| Test | Change | Verdict |
|---|---|---|
| `TestAPoolWithoutItsDealerRebuildsEachColumnOnce` | Its dealers keep no spares. | As strict. Its bounds are the same, and with spares there would be no rebuild to count. |
| `TestAReturningPoolTakesInAboutWhatItMissed` | It is no longer expected to fail. | Stricter. |
| Salvage's tests, and the promise check's scene | Runs that must succeed are given the last receipt, or an end. One line that expected a short history to pass is gone. | As strict. The same trades are expected, and that line asserted the bug. |
| The drill | Its new offer takes a key with the ledger's mark. | Stricter, since a key without one must now be refused. |
| Three planted bugs | They follow the code that moved, and the short polynomial is planted in readers too. | They plant the same faults. They were not run here. |
| The promise check's overload | A shell pauses and resumes the nodes. | As strict, by reading. The times and the rules are the same, and a node that was not slowed now ends the run. |
| `BenchmarkFollow` | Its paced source gives 80 entries a second in place of ten. | It asserts no figure, but its figures cannot be compared with earlier ones. |
