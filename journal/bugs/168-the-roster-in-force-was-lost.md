# 168. A stall during `apply` could lose the roster in force

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** The tester ran the guide's function `enact` as written, to admit a member, while half of the dealers were paused for 70 s. `apply` ended with `unconfirmed`, and the function removed the proposal and returned 0. The dealers then ordered the decree. Its roster was in force and existed nowhere, so `submit` by name failed with `stale_roster`, and every later change of members or gateways was refused. That happened in 2 runs of 2.

**Cause.** The roster's signatures were only in the proposal, and the ledger holds only the roster's digest. The guide's function went on after a failure, which its test hid by running under `set -e`.

**Fix.** The function stops at the first failure. And since one file should not be able to end a ledger, `apply` writes and syncs a copy of the signed proposal beside the roster before it offers the decree. It names the copy if it fails, and removes it once the roster is on disk. A folder that cannot be written is now found before the decree is ordered.

**Tests.** `lost-proposal.txt` in `TestTranscripts` removes the proposal after an `apply` that is `unconfirmed`. Without the fix no copy was kept. `TestTheGuidesFunctionKeepsAProposalThatFails` runs `enact` without `set -e`, and failed at each of the three steps.

**Cost.** One more file and two syncs for each change of the roster.

**Attempts to break it.** An independent tester reran the stall and the Ctrl-C on real processes at 458558a. Each time `enact` failed and kept the proposal. After the stall the tester removed that too, and applying the copy wrote the roster, so that trading went on.

It then stopped `apply` 24 times at random moments, with four kinds of signal, and removed the proposal. In 22 the copy wrote the roster, and in 2 the roster was already written. Four `apply` at once all succeeded, three times over. A copy still worked after its decree's expiry, two rounds and a restart of every process. On a full disk `apply` stopped before it offered the decree. With room for the copy alone, the decree was ordered and the copy later wrote the roster, though that error does not name the copy. Of two rival proposals with one number, the loser ended with `replayed`, and its copy could not overwrite the roster. A loss of power was not tried.
