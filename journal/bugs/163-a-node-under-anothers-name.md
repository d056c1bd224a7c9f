# 163. The writer of a proposal could seat its own node under an honest operator's name

**Status: fixed.**

**Found by.** An independent tester of the operators' tools, on real processes at 6ccef66.

**How it showed.** Anyone may write a proposal. The writer of a `replace-node` changed one field, the node's key, to that of a node of its own. The holders were shown the true name, address and operator key, with no warning. One round after the decree the writer's node had a seat and a vault share, and the seat counted against the honest operator's limit. That happened in 2 runs of 2.

**Cause.** Only `propose` checked the descriptor's signatures, on the writer's machine. The proposal held the bare entry. [Bug 18](18-operator-key-unseen.md) had the holders shown every field, but a holder cannot tell one new node's key from another. `admit-gateway` had the same gap.

**Fix.** Both proposals carry the descriptor. `show`, `sign` and `apply` verify it, and refuse a newcomer that is not exactly as it is listed there. For a gateway the holders now see the operator and its key too, and are warned if genesis does not give that operator that key.

**Tests.** `TestHoldersSignOnlyANewcomerThatItsOperatorListed` alters each field of the newcomer and of the descriptor. Without the check it printed `the holders would sign with another *committee.Node.Key`, among others. `operator-key.txt` in `TestTranscripts` has the forgery on the real commands.
That transcript's forgery of bug 18 is now refused outright. So it gains a writer with a whole descriptor of its own, of which it demands the same three things as before.

**Cost.** Those proposals have one more field, of about 500 bytes for each process of the operator. The decree is unchanged.

**Attempts to break it.** None yet.
