# 131. The authority could not propose with a young roster that was many epochs behind

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 555d518.

**How it showed.** With rounds of a second and nodes 40 to 100 ms away, `sealed authority propose --roster` failed six times in six, once the roster was 100 to 300 epochs behind. Each try began again at the roster's pin. Liars' refreshes could do the same to a ledger with long rounds.

**Cause.** The fix of [bug 95](95-chain-key-fools-newcomers.md) has the command go seal by seal from the pin. It takes a pin that is under an hour old to be only a few epochs behind, and leaves those to the search for the tip, which gave up while it was still learning committees.

**Fix.** A survey that has not reached the sitting committee starts again once, and then for as long as each try brings it another committee, up to 15 minutes. Only sealed committees count, so liars cannot prolong it past the ledger's true epochs. A first version wanted two committees from every try, and was broken on a long link (see below). The test has that case too, and failed on it.

**Tests.** Without the fix, `TestASurveyGoesOnWhileItLearnsCommittees` printed `the survey gave up at epoch 124 of 152`. On real processes the tester's script now proposes in 7 s at 40 ms and in 14 to 18 s at 100 ms.

**Cost.** Such a command takes about a round trip for each epoch, where it failed.

**Attempts to break it.** An independent tester found that **a part remains on long links**. With four real dealers, rounds of 15 minutes and a round trip of 600 ms, `propose` failed after 3 s as `unavailable`, six times in six, with a young roster that was 2, 6 or 12 epochs behind. It passed with a roster that was level, with no roster, and at 300 ms. By reading, the handshake, the question and the fetching of committees share one limit of 3 s, so the first try learns fewer than two committees and is not repeated. With rounds of a second and 100 ms, a roster 30 epochs behind took 20 s on busy cores. No survey went on without end.

On the second version the same script passed every time at 600 ms, in 4 to 16 s.

An independent tester then read the second version, and ran nothing. It found no survey without end, and no way to a wrong answer. One lead is left. A try counts as behind only if it fails or its highest block closes an epoch. So a liar that serves a block from the middle of the epoch last learned might end the walk early, as `unconfirmed`.
