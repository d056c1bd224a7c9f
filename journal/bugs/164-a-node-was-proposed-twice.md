# 164. `propose` wrote a replacement that the ledger had to refuse

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** An operator undid a replacement, by proposing the old node as the heir of the new one. `propose` succeeded and the holders signed. `apply` then ended with `unconfirmed` and advised to apply it again, which would have gone on until the decree expired. No node logged a reason. Nothing was lost, and other decrees were not held up.

**Cause.** The dealers never list a node twice. `propose` tried the decree only against the registry, which forgets replaced nodes.

**Fix.** `propose` refuses a newcomer that genesis, the registry or any earlier decree lists. It follows the decrees' links for up to 20 s. If that does not reach the first, it says so and writes the proposal, so that a long history cannot keep a node from being replaced.

A tester found that the first version took an interrupt for a slow search, and so wrote the proposal and exited 0. It now fails. `TestAnInterruptedSearchForANewcomerFails` shows that, and the tester's script stopped in 3 runs of 3.

**Tests.** `relisting.txt` in `TestTranscripts` has a node replace itself, and undoes a replacement. Without the fix `propose` succeeded.

**Cost.** `propose replace-node` fetches each block that holds a decree, for at most 20 s.

**Attempts to break it.** An independent tester reran the undoing on real processes at 458558a, and `propose` refused it. After two replacements and a round it refused the founder, the former heir, the present heir and a pool mate. A removed gateway could still be admitted again. With 16 decrees and round trips of 80 ms, the search took 1.5 s. A history too long for the 20 s was not tried.

**The tester found a new fault.** At that commit Ctrl-C during the search was taken for the end of the 20 s. `propose` wrote the proposal and succeeded, and the guide's `enact` went on to replace the node, in 3 tries of 3. An earlier Ctrl-C stopped it. In a build that forgave an unfinished search only if the command was not interrupted, all three stopped.
