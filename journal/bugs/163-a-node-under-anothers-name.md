# 163. The writer of a proposal could seat its own node under an honest operator's name

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** Anyone may write a proposal. The writer of a `replace-node` changed one field, the node's key, to that of a node of its own. The holders were shown the true name, address and operator key, with no warning. One round after the decree the writer's node had a seat and a vault share, and the seat counted against the honest operator's limit. That happened in 2 runs of 2.

**Cause.** Only `propose` checked the descriptor's signatures, on the writer's machine. The proposal held the bare entry. [Bug 18](18-operator-key-unseen.md) had the holders shown every field, but a holder cannot tell one new node's key from another. `admit-gateway` had the same gap.

**Fix.** Both proposals carry the descriptor. `show`, `sign` and `apply` verify it, and refuse a newcomer that is not exactly as it is listed there. For a gateway the holders now see the operator and its key too, and are warned if genesis does not give that operator that key.

**Tests.** `TestHoldersSignOnlyANewcomerThatItsOperatorListed` alters each field of the newcomer and of the descriptor. Without the check it printed `the holders would sign with another *committee.Node.Key`, among others. `operator-key.txt` in `TestTranscripts` has the forgery on the real commands.
That transcript's forgery of bug 18 is now refused outright. So it gains a writer with a whole descriptor of its own, of which it demands the same three things as before.

**Cost.** Those proposals have one more field, of about 500 bytes for each process of the operator. The decree is unchanged.

**Attempts to break it.** An independent tester reran the three forgeries on real processes at 458558a, and `sign` refused each. It tried 26 more, for a node and for a gateway: a missing or empty descriptor, a namesake's, entries swapped or added, a process of the other role, and repeated JSON fields. `show` and `sign` refused 25. The last was a gateway that a namesake's own descriptor lists, and the holders were warned, as they were for such a node under the name of an operator of genesis. Honest proposals drew no warning, and copies that were signed apart could be applied.

The tester judged `operator-key.txt` as strict as before. It failed with each of four planted flaws: the operator key not shown, no warning, the descriptor's signatures not checked, and the newcomer not compared. A fifth, a warning that looks at the operator's name alone, passes it and the tests of `internal/ops/authority`. The old transcript had that gap too, since its operator is not in genesis.
