# A second reading of the tests that version 4 changed

Version 4 deleted over 120 tests and changed many more. A fault test must not be loosened to make it pass, and a wrong one needs an heir that is as strict.
So a model that wrote none of the changes read the difference from d4cfc1f8 to 91dccacb in the tests, the promise check and the tools, and then the later changes to existing tests up to 0f9eb65f.
**Every verdict here is model-labelled.** It rests on reading, unless it says that something was run. The verdicts are these.

- **As strict:** the test or its heir demands at least what it did.
- **Weaker by design:** it demands less or something else, because version 4 promises that.
- **Weaker and mended:** it demanded less for no good reason, and no longer does.
- **Weaker and open:** it demands less, and that has not been cured.

## Weaker and open

| Test | What was lost |
|---|---|
| The [scenes named `no-roster`](scenes-with-no-roster.md) | The old scenes cannot be played, since no client now saves without the roster. But their first heir, with 3,000 newcomers, failed, and was cut to 300 with no change to the product. So at most 300 whole rosters are fetched at once, where up to 3,000 were. The limits, rates and timing are unchanged. In one way the heir is harder, since the roster really changes under all traders. By that it found a fault: in its first run on enough cores, `twice-no-roster` had 49% of the capacity against a limit of 80%. **Dropping the change of roster would not be an heir as strict,** because no trader would then lack the roster. That page says what was done next. |
| The first form on whole clusters | The simulator, the search, the lab's workloads and the promise check now found their ledgers at version 4. First-form trades meet real nodes and gateways of this build only in the rolling upgrade and the stored ledgers, which have kills and absences but no liars. |
| The test of bug [585](bugs/585-status-believes-a-gateway-of-8315baf.md) | It was deleted and the bug was called fixed, with no change of code. The old gateway that showed it is gone, but the scene used only the present build: a gateway whose deliveries are all dropped still passes for saving. |

The promise check's scene `overload`, which CI does not play, broke P49 in its one run on version 4 and held in its one run on d4cfc1f8. Its rule was not changed. This reading did not repeat it.

## Weaker and mended

| Test | What was wrong, and the cure |
|---|---|
| Attacks on reads and batches | They had come to run in the keyed form alone, though first-form trades are read, lent and repaired for ever, and their pieces have another size. Now 15 tests of `read` and 14 of `batch` run in both forms. |
| Bug 318 | The test that lost its mark plays another scene, in which the key is retired after the block. The first scene was run: it still gives `stale_roster`, but now with nothing saved and no receipt, which is sound. `TestAnAuthorThatIsRetiredInFlightSavesNothing` now requires that. |
| Bug 423 | The test that lost its mark moved to the keyed form. Its first scene was run, and **still fails for a trade of the first form**. That is a stated limit, whose remedy had no test. `TestFindVerifiedListsNoEarlierCopyFromBeforeItsStart` is that test. |
| `TestAKeptDraftThatIsSavedLeavesTheOutbox` | For a written-off trade it took either a receipt or `written_off`. It now requires a final `written_off`. |

The other tests of `read`, `batch`, `ledger`, `mend`, `audit`, `archiver`, `catchup`, `follow` and `pipeline` were also run once with their fixtures switched to the first form. Eleven failed, and each of those is about version 4 itself. So nothing was hidden in those packages.

## Weaker by design

| Test | Why |
|---|---|
| `TestSlowOrSilentDealersCostAGatewayNoMoreBytes` | The first form keeps its limit of 32,000 bytes and its workload. The keyed form gets 35,584, which adds exactly 56 new bytes for each of 64 dealers and no slack. Users pay that tenth. |
| `TestBytesPerShare` | The first form keeps its limits. The keyed form gets 32 more bytes, for K, on one of them. |
| `TestARollingUpgradeLosesNoTrade` | Before, one member got a receipt for every trade across the switch. Now the older member stops with `too_old`, and a trade in flight may be left unsaved if it is proven absent. So "refuses no trade" in P28 no longer holds for members at the switch. The test is stricter otherwise: it runs the real older programs, rolls a gateway back, and checks settlement. |
| Repeats of a saved order | A repeat needs the ledger, so no test demands a receipt in an outage, or a plain one after a write-off. |
| Locks of the outbox | One lock covers the queue, so a stopped holder keeps all new orders out. Calls still end by their deadlines. |
| Look-ups after a new key | A quiet ledger used to spare them. Keys with no time keep the mark of bug 430. |
| Bug 426 | `unknown_member` is no longer final. The transcript `grants` still requires exit 1 for a removed member, so that it is not told to retry. |
| Retired keys | Once a member has a header, the promise is that nothing is saved for one, and no longer that nothing is sent. |
| `TestTheManualStaysShort` | It was deleted with its rule. |

## The sixteen bugs

| Bugs | Does the test play the bug's scene? | Verdict |
|---|---|---|
| 317, 560 | Yes, with the same body and no mark. | As strict |
| 421 | Yes, with its first key and a dated one, and it also requires 200. | As strict |
| 689 | Yes, with the same body and no mark. A tester then found the same fault for earlier positions, which has its own test. | As strict |
| 316, 551, 661, 665 | Yes. A new process with no file stands for the restored image, and 661 keeps its outage. `TestNothingThatBefallsAnOutboxChangesAnAnswer` adds real folders. | As strict |
| 556 | Its request is now refused, and the heir requires that nothing is queued or saved. | As strict |
| 350 | Yes for a keyed trade, which then binds nobody. A hidden trade of the first form still needs the office, and three tests keep that. | Weaker by design |
| 550, 559, 660, 663 | No. Most of these tests wanted a new trade under a freed or shared reference, and the heir forbids one. The doubling of 660 is gone, and the rest are closed by a change of contract. | Weaker by design |
| 318, 423 | See above. | Weaker and mended |

## The deleted tests

Each is in [the list of retired tests](retired-tests.md), and each heir that it names exists. Most tested searches, slips, recovery and `Forget`, which are gone from the save path. Their promise, that a retry neither doubles nor swallows a trade, is held by `TestAKeyHasOneTrade`.

Commit cbde11ce removed no guard that `allow-version 4` needs. `CheckAllowing` refused only nodes that support less than version 3, and a silent dealer only for a decree of version 3 itself. The clause of `CheckStocked` also applied only below version 3.
Every node of d4cfc1f8 supports that version, and the runbook rolls only from there. Version 4 waits for every winner's offer, which `TestVersionFourTakesItsDecreeAndEveryOffer` and the rolling upgrade check. Nothing now stops an operator who ignores the runbook and leaves a node of e4252846 running.

## As strict

- **The promise check.** No rule, limit or seed was loosened. It gains a rule, a forgery and a call by a retired key, and loses a pause. Three trades in four now take the new path.
- **Set-ups that tolerate an error.** `learnCommittee` takes one named error, from a step that only warms a client. `sell` tries again only after `unavailable`. The assertions that follow both are unchanged.
- **Positions, pins, byte offsets and status codes** changed with the formats, and are still exact.
- **The gateway's tests of rosters, the agent's schedule and the planted bugs** keep their limits and the violations that they want.
- The one new skip is for a machine with no PgBouncer, which CI installs.

## The new tests

Those of the SDK, the outbox, the agent and the upgrade, and some of the node's and the lab's, were read, and each asserts something. The bodies of the other new files were not read.

Two counted calls on the real clock, where a second attempt would have been counted: `TestAnOrderIsDurableBeforeItIsSentAndCostsOneSync` after 100 ms, and `TestTypeScriptSavesInOneCall` after 1 s. Neither was seen to fail, and the first passed 30 runs while its process was paused again and again. Both now have a minute's patience.
The lab's scripts `sites` and `site_cut` strike one second into a load of four or six. They need the fault to land within that load, so a machine that stalls for seconds could fail them. They were left as they are.
